#include "cluster/member_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "common/endpoint_settings.hpp"
#include "common/errors.hpp"
#include "common/signals.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire::tool {
namespace {

constexpr Duration kDrainTimeout = 5s;

/// It has no key on the tag, so that it takes the messages of any client.
constexpr const char* kCreateTable = R"(
  CREATE TABLE IF NOT EXISTS messages (
    id BIGSERIAL PRIMARY KEY, received_at TIMESTAMPTZ NOT NULL DEFAULT now(),
    sender_name TEXT NOT NULL, member_name TEXT NOT NULL, tag BIGINT NOT NULL,
    redelivered BOOLEAN NOT NULL, payload BYTEA NOT NULL))";
constexpr const char* kInsertMessage =
    "INSERT INTO messages (sender_name, member_name, tag, redelivered, payload) "
    "VALUES ($1, $2, $3, $4::bigint <> 0, $5)";

Result<Consumer> open_member(const MemberSettings& settings, const std::string& database_uri,
                             const Output& output) {
  const std::filesystem::path& directory = settings.credentials_directory;
  const Result<Credentials> credentials = Credentials::load_files(
      {directory / kCredentialNames.certificate, directory / kCredentialNames.private_key,
       directory / kCredentialNames.authority});
  if (!credentials) {
    return credentials.error();
  }
  const auto log = [&, print_line = output.make_log_callback()](LogLevel level,
                                                                std::string_view line) {
    print_line(level, fmt::format("{}: {}", settings.name, line));
  };
  const auto insert_messages = [&](sql::Transaction& transaction, auto messages) {
    for (const Message* message : messages) {
      transaction.insert_row(kInsertMessage, message->sender_name(), settings.name, message->tag(),
                             message->redelivered(), message->payload());
    }
    return Status();
  };
  ReceiverOptions receiver{.credentials = *credentials, .listen = {settings.address}, .log = log};
  receiver.member.group_name = kClusterGroupName;
  return postgres::open_consumer(
      {database_uri},
      {.receiver = std::move(receiver), .schema = {kCreateTable}, .apply = insert_messages});
}

/// Writes one byte to `ready_descriptor` once the member listens.
Status run_member(const MemberSettings& settings, const std::string& database_uri,
                  const Output& output, int ready_descriptor) {
  Result<Consumer> consumer = open_member(settings, database_uri, output);
  if (!consumer) {
    return consumer.error();
  }
  if (write(ready_descriptor, "r", 1) < 0) {
    return make_errno_error("write to the parent process");
  }
  while (!is_stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
  }
  return consumer->close(kDrainTimeout);
}

}  // namespace

ChildProcess start_member(const MemberSettings& settings, const std::string& database_uri,
                          const Output& output) {
  std::array<int, 2> ends{};
  check_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const UniqueDescriptor read_end(ends[0]);
  UniqueDescriptor write_end(ends[1]);
  ChildProcess process = get_value(ChildProcess::start_function({}, [&]() -> Status {
    if (const Status status = run_member(settings, database_uri, output, ends[1]); !status) {
      output.print_diagnostic(LogLevel::error,
                              fmt::format("{}: {}", settings.name, status.error().message));
      _exit(kExitFailure);
    }
    return {};
  }));
  write_end = {};
  if (char byte = 0; read(read_end.get(), &byte, 1) != 1) {
    throw std::runtime_error(
        fmt::format("{} did not start on {}", settings.name, settings.address));
  }
  return process;
}

}  // namespace pullwire::tool
