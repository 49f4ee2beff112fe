#include "postgres_connect.hpp"

#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/standard_descriptors.hpp"
#include "postgres_fork.hpp"

namespace pullwire::postgres {
namespace {

using Clock = std::chrono::steady_clock;

/// The next host is tried after this time, and a host that has refused is tried again.
constexpr std::chrono::milliseconds kAttemptInterval{200};
/// The default of the server's `authentication_timeout`.
constexpr std::chrono::seconds kMaxLoginTime{60};

/// Includes the options from a service file and from the environment. libpq reports a malformed
/// string when it connects.
std::map<std::string, std::string> parse_options(const std::string& connection_string) {
  // The invalid value makes libpq stop after it has collected the options.
  const std::array<const char*, 3> keywords{"dbname", "target_session_attrs"};
  const std::array<const char*, 3> values{connection_string.c_str(), "invalid"};
  const ConnectionHandle handle(PQconnectStartParams(keywords.data(), values.data(), 1), PQfinish);
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parsed(
      PQconninfo(handle.get()), PQconninfoFree);
  std::map<std::string, std::string> options;
  for (const auto* option = parsed.get(); option != nullptr && option->keyword != nullptr;
       ++option) {
    if (option->val != nullptr) {
      options[option->keyword] = option->val;
    }
  }
  return options;
}

std::vector<std::string> split_list(const std::string& list) {
  std::vector<std::string> items;
  for (const auto item : std::views::split(list, ',')) {
    items.emplace_back(item.begin(), item.end());
  }
  return items;
}

/// Empty fields leave the choice to the connection string and to libpq.
struct Host {
  std::string name;
  std::string address;
  std::string port;
};

std::vector<Host> list_hosts(std::map<std::string, std::string>& options) {
  const std::vector<std::string> names = split_list(options["host"]);
  const std::vector<std::string> addresses = split_list(options["hostaddr"]);
  std::vector<std::string> ports = split_list(options["port"]);
  const std::size_t host_count = std::max(names.size(), addresses.size());
  if (ports.size() == 1) {
    ports.resize(host_count, ports.front());
  }
  const auto fits = [&](const std::vector<std::string>& list) {
    return list.empty() || (list.size() == host_count && std::ranges::count(list, "") == 0);
  };
  // An empty entry stands for the default port.
  std::ranges::replace(ports, std::string(), std::string("5432"));
  std::vector<Host> hosts(
      host_count > 1 && fits(names) && fits(addresses) && fits(ports) ? host_count : 1);
  for (std::size_t index = 0; hosts.size() == host_count && fits(ports) && index < host_count;
       ++index) {
    hosts[index] = {names.empty() ? "" : names[index], addresses.empty() ? "" : addresses[index],
                    ports.empty() ? "" : ports[index]};
  }
  return hosts;
}

Duration get_connect_timeout(const std::map<std::string, std::string>& options) {
  const auto timeout = options.find("connect_timeout");
  const std::int64_t seconds =
      timeout != options.end() ? std::strtol(timeout->second.c_str(), nullptr, 10) : 5;
  return std::chrono::seconds(seconds > 0 && seconds < INT32_MAX ? seconds : INT32_MAX);
}

/// Returns values for `Host::address`.
Result<std::vector<std::string>> resolve_host(const Host& host) {
  if (!host.address.empty() || host.name.empty() || host.name.starts_with('/') ||
      host.name.starts_with('@')) {
    return std::vector{host.address};
  }
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code = ::getaddrinfo(host.name.c_str(), nullptr, &hints, &entries); code != 0) {
    return make_postgres_error("cannot resolve host " + host.name + ": " + ::gai_strerror(code));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(entries, ::freeaddrinfo);
  std::vector<std::string> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    ::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                  NI_NUMERICHOST);
    addresses.emplace_back(text.data());
  }
  return addresses;
}

ConnectionHandle start_connection(const std::string& connection_string, const Host& host) {
  // A list with an empty entry is not split, so libpq itself must pass over its replicas.
  const bool may_be_list = host.name.empty() && host.address.empty();
  // The connection string overrides the keywords before "dbname", and those after it override the
  // string. Without the TCP timeouts, a server
  // that has lost power would be noticed only at `statement_timeout`.
  const std::array<const char*, 11> keywords{"application_name",
                                             "target_session_attrs",
                                             "tcp_user_timeout",
                                             "keepalives_idle",
                                             "keepalives_interval",
                                             "dbname",
                                             "host",
                                             "hostaddr",
                                             "port",
                                             "client_encoding"};
  const std::array<const char*, 11> values{"pullwire",
                                           may_be_list ? "read-write" : "any",
                                           "3000",
                                           "1",
                                           "1",
                                           connection_string.c_str(),
                                           host.name.c_str(),
                                           host.address.c_str(),
                                           host.port.c_str(),
                                           "UTF8"};
  return {PQconnectStartParams(keywords.data(), values.data(), 1), PQfinish};
}

}  // namespace

struct Connector::Attempt {
  std::size_t host_index = 0;
  Host host;
  Clock::time_point start_time;
  /// Null before `start_time`.
  ConnectionHandle handle{nullptr, PQfinish};
  PostgresPollingStatusType status = PGRES_POLLING_WRITING;
  /// The cause of the latest failure.
  std::optional<Error> error;
  /// Whether an earlier call has started it. It is then not repeated, and no call waits for it
  /// alone.
  bool is_late = false;
};

namespace {

using Attempt = Connector::Attempt;

/// Starts `attempts[index]`, and appends one for each further address of its host.
void start_attempt(const std::string& connection_string, std::size_t preferred_address_hash,
                   std::vector<Attempt>& attempts, std::size_t index) {
  auto addresses = resolve_host(attempts[index].host);
  if (!addresses) {
    attempts[index].status = PGRES_POLLING_FAILED;
    attempts[index].error = addresses.error();
    return;
  }
  std::ranges::stable_partition(*addresses, [&](const std::string& address) {
    return std::hash<std::string>()(address) == preferred_address_hash;
  });
  for (std::size_t address_index = 1; address_index < addresses->size(); ++address_index) {
    Attempt other{attempts[index].host_index, attempts[index].host,
                  Clock::now() + address_index * kAttemptInterval};
    other.host.address = (*addresses)[address_index];
    attempts.push_back(std::move(other));
  }
  attempts[index].host.address = addresses->front();
  attempts[index].handle = start_connection(connection_string, attempts[index].host);
}

/// Continues the login, and then the query. A read-only replica would answer with outdated rows.
Result<PostgresPollingStatusType> advance_connection(PGconn* handle) {
  if (PQstatus(handle) != CONNECTION_OK) {
    const PostgresPollingStatusType status = PQconnectPoll(handle);
    if (status == PGRES_POLLING_FAILED ||
        (status == PGRES_POLLING_OK && PQsendQuery(handle, "SHOW transaction_read_only") != 1)) {
      return make_postgres_error(PQerrorMessage(handle));
    }
    return status == PGRES_POLLING_OK ? PGRES_POLLING_READING : status;
  }
  if (PQconsumeInput(handle) != 1) {
    return make_postgres_error(PQerrorMessage(handle));
  }
  while (PQisBusy(handle) == 0) {
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(handle), PQclear);
    if (!result) {
      return PGRES_POLLING_OK;
    }
    if (PQntuples(result.get()) != 1 || PQnfields(result.get()) != 1) {
      return make_postgres_error(PQresultErrorMessage(result.get()));
    }
    if (std::string_view(PQgetvalue(result.get(), 0, 0)) != "off") {
      return make_postgres_error(std::string("the session on host ") + PQhost(handle) +
                                 " is read-only");
    }
  }
  return PGRES_POLLING_READING;
}

/// While another host is silent, the failed one may be promoted. The next one need not wait.
void schedule_retry(Attempt& failed, std::span<Attempt> attempts) {
  // A name that did not resolve is not tried again, since that would block the other attempts.
  failed.start_time =
      failed.handle && !failed.is_late ? Clock::now() + kAttemptInterval : Clock::time_point::max();
  failed.handle.reset();
  failed.status = PGRES_POLLING_WRITING;
  const auto next = std::ranges::find_if(
      attempts, [](const Attempt& attempt) { return !attempt.handle && !attempt.error; });
  if (next != attempts.end()) {
    next->start_time = Clock::now();
  }
}

/// Advances the started attempts whose sockets become ready.
void poll_attempts(std::span<Attempt> attempts, Clock::time_point deadline) {
  std::vector<pollfd> requests;
  for (const Attempt& attempt : attempts) {
    requests.push_back(
        {.fd = attempt.handle ? PQsocket(attempt.handle.get()) : -1,
         .events = static_cast<short>(attempt.status == PGRES_POLLING_READING ? POLLIN : POLLOUT)});
    mark_socket_private(requests.back().fd);
    if (!attempt.handle) {
      deadline = std::min(deadline, attempt.start_time);
    } else if (PQstatus(attempt.handle.get()) == CONNECTION_BAD) {
      deadline = Clock::now();
    }
  }
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  ::poll(requests.data(), requests.size(),
         static_cast<int>(std::clamp<std::int64_t>(wait.count(), 0, INT32_MAX)));
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    PGconn* handle = attempts[index].handle.get();
    if (handle != nullptr && (requests[index].revents != 0 || PQstatus(handle) == CONNECTION_BAD)) {
      const auto status = advance_connection(handle);
      attempts[index].status = status ? *status : PGRES_POLLING_FAILED;
      if (!status) {
        attempts[index].error = status.error();
      }
    }
  }
}

}  // namespace

Connector::Connector(std::string connection_string)
    : connection_string_(std::move(connection_string)),
      process_id_(::getpid()),
      late_attempts_(std::make_unique<std::vector<Attempt>>()) {}

Connector::~Connector() {
  if (::getpid() != process_id_) {
    std::ignore = late_attempts_.release();
  }
}

std::vector<Attempt> Connector::take_late_attempts() {
  if (::getpid() != process_id_) {
    return {};
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(*late_attempts_, [](const Attempt& attempt) {
    return Clock::now() > attempt.start_time + kMaxLoginTime;
  });
  return std::exchange(*late_attempts_, {});
}

void Connector::keep_late_attempts(std::vector<Attempt> attempts) {
  if (::getpid() != process_id_) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  for (Attempt& attempt : attempts) {
    if (attempt.handle && attempt.status == PGRES_POLLING_READING) {
      attempt.is_late = true;
      late_attempts_->push_back(std::move(attempt));
    }
  }
}

Result<ConnectionHandle> Connector::open_connection() {
  const StandardDescriptorGuard guard;
  std::map<std::string, std::string> options = parse_options(connection_string_);
  const std::vector<Host> hosts = list_hosts(options);
  const Clock::time_point start = Clock::now();
  const std::size_t first_index = last_host_index_;
  std::vector<Attempt> attempts = take_late_attempts();
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::size_t host_index = (first_index + index) % hosts.size();
    attempts.push_back({host_index, hosts[host_index], start + index * kAttemptInterval});
  }
  const Duration connect_timeout = get_connect_timeout(options);
  Clock::time_point deadline = start + connect_timeout;
  Error error = make_postgres_error("no connection within connect_timeout");
  while (Clock::now() < deadline && std::ranges::any_of(attempts, [](const Attempt& attempt) {
           return !attempt.error && !attempt.is_late;
         })) {
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      if (!attempts[index].handle && Clock::now() >= attempts[index].start_time) {
        const bool is_retry = attempts[index].error.has_value();
        start_attempt(connection_string_, last_address_hash_, attempts, index);
        // As in libpq, each address gets the whole timeout, after its name is resolved.
        deadline = is_retry ? deadline : Clock::now() + connect_timeout;
      }
    }
    poll_attempts(attempts, deadline);
    for (Attempt& attempt : attempts) {
      if (attempt.status == PGRES_POLLING_OK) {
        last_host_index_ = attempt.host_index;
        last_address_hash_ = std::hash<std::string>()(attempt.host.address);
        return std::move(attempt.handle);
      }
      if (attempt.status == PGRES_POLLING_FAILED) {
        error = attempt.is_late ? error : *attempt.error;
        schedule_retry(attempt, attempts);
      }
    }
  }
  keep_late_attempts(std::move(attempts));
  return error;
}

}  // namespace pullwire::postgres
