#include "postgres_connect.hpp"

#include <poll.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/standard_descriptors.hpp"

namespace pullwire::postgres {
namespace {

using Clock = std::chrono::steady_clock;

/// The next host is tried after this time, and a host that has refused is tried again.
constexpr std::chrono::milliseconds kAttemptInterval{200};

/// Returns nothing for a malformed string, which libpq reports when it connects.
std::map<std::string, std::string> parse_options(const std::string& connection_string) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parsed(
      PQconninfoParse(connection_string.c_str(), nullptr), PQconninfoFree);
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

struct Attempt {
  std::size_t host_index = 0;
  Clock::time_point start_time;
  /// Null before `start_time`.
  ConnectionHandle handle{nullptr, PQfinish};
  PostgresPollingStatusType status = PGRES_POLLING_WRITING;
  bool has_failed_before = false;
};

/// Advances the started attempts whose sockets become ready.
void poll_attempts(std::span<Attempt> attempts, Clock::time_point deadline) {
  std::vector<pollfd> requests;
  for (const Attempt& attempt : attempts) {
    requests.push_back(
        {.fd = attempt.handle ? PQsocket(attempt.handle.get()) : -1,
         .events = static_cast<short>(attempt.status == PGRES_POLLING_READING ? POLLIN : POLLOUT)});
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
      attempts[index].status = PQconnectPoll(handle);
    }
  }
}

}  // namespace

Error make_postgres_error(std::string_view message, ErrorCode code) {
  return {code, "PostgreSQL: " + std::string(message.substr(0, message.find('\n')))};
}

Connector::Connector(std::string connection_string)
    : connection_string_(std::move(connection_string)) {
  std::map<std::string, std::string> options = parse_options(connection_string_);
  if (const auto timeout = options.find("connect_timeout"); timeout != options.end()) {
    const std::int64_t seconds = std::strtol(timeout->second.c_str(), nullptr, 10);
    connect_timeout_ =
        std::chrono::seconds(seconds > 0 && seconds < INT32_MAX ? seconds : INT32_MAX);
  }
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
  hosts_.resize(host_count > 1 && fits(names) && fits(addresses) && fits(ports) ? host_count : 1);
  for (std::size_t index = 0; hosts_.size() > 1 && index < host_count; ++index) {
    hosts_[index] = {names.empty() ? "" : names[index], addresses.empty() ? "" : addresses[index],
                     ports.empty() ? "" : ports[index]};
  }
}

ConnectionHandle Connector::start_connection(const Host& host) const {
  // The connection string overrides the keywords before "dbname", and those after it override the
  // string. A read-only replica would answer with outdated rows. Without the TCP timeouts, a server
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
                                           "read-write",
                                           "3000",
                                           "1",
                                           "1",
                                           connection_string_.c_str(),
                                           host.name.c_str(),
                                           host.address.c_str(),
                                           host.port.c_str(),
                                           "UTF8"};
  return {PQconnectStartParams(keywords.data(), values.data(), 1), PQfinish};
}

Result<ConnectionHandle> Connector::open_connection() {
  const StandardDescriptorGuard guard;
  const Clock::time_point start = Clock::now();
  const std::size_t first_index = last_host_index_;
  std::vector<Attempt> attempts(hosts_.size());
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    attempts[index].host_index = (first_index + index) % hosts_.size();
    attempts[index].start_time = start + index * kAttemptInterval;
  }
  Error error = make_postgres_error("no connection within connect_timeout");
  while (Clock::now() < start + connect_timeout_ &&
         !std::ranges::all_of(attempts, &Attempt::has_failed_before)) {
    for (Attempt& attempt : attempts) {
      if (!attempt.handle && Clock::now() >= attempt.start_time) {
        attempt.handle = start_connection(hosts_[attempt.host_index]);
        attempt.status = PGRES_POLLING_WRITING;
      }
    }
    poll_attempts(attempts, start + connect_timeout_);
    for (Attempt& attempt : attempts) {
      if (attempt.handle && attempt.status == PGRES_POLLING_OK) {
        last_host_index_ = attempt.host_index;
        return std::move(attempt.handle);
      }
      if (attempt.handle && attempt.status == PGRES_POLLING_FAILED) {
        // While another host is silent, this one may be promoted.
        error = make_postgres_error(PQerrorMessage(attempt.handle.get()));
        attempt.handle.reset();
        attempt.has_failed_before = true;
        attempt.start_time = Clock::now() + kAttemptInterval;
      }
    }
  }
  return error;
}

}  // namespace pullwire::postgres
