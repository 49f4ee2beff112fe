#include "cluster/local_database.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "common/errors.hpp"
#include "files/file_io.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire::tool {
namespace {

namespace fs = std::filesystem;

/// The user "nobody" and its group. PostgreSQL refuses to run as root.
constexpr uid_t kUnprivilegedId = 65534;
constexpr Duration kShutdownTimeout = 60s;
constexpr std::size_t kQuotedLogLineCount = 5;

fs::path find_latest_program_directory() {
  fs::path latest;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator("/usr/lib/postgresql", error)) {
    const fs::path candidate = entry.path() / "bin";
    if (exists(candidate / "initdb") && strverscmp(candidate.c_str(), latest.c_str()) > 0) {
      latest = candidate;
    }
  }
  return latest;
}

std::string generate_password() {
  std::array<std::uint8_t, 12> bytes{};
  check_call(getrandom(bytes.data(), bytes.size(), 0), "getrandom");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

/// Returns nothing if the file does not exist.
std::vector<std::string> read_lines(const fs::path& path) {
  std::vector<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
  }
  return lines;
}

/// Reads the server's state as pg_ctl does. A connection could reach another server on that port.
bool is_server_ready(const fs::path& data_path, pid_t server_pid) {
  const std::vector<std::string> lines = read_lines(data_path / "postmaster.pid");
  return lines.size() >= 8 && lines[0] == std::to_string(server_pid) &&
         lines[7].starts_with("ready");
}

/// Runs in the child.
Status drop_privileges(pid_t parent_pid) {
  if (geteuid() == 0 && (setgroups(0, nullptr) != 0 || setgid(kUnprivilegedId) != 0 ||
                         setuid(kUnprivilegedId) != 0)) {
    return make_errno_error(fmt::format("change to user id {}", kUnprivilegedId));
  }
  // A change of the user clears this setting. Unlike SIGKILL, SIGQUIT frees the shared memory.
  if (prctl(PR_SET_PDEATHSIG, SIGQUIT) != 0 || getppid() != parent_pid) {
    return Error{ErrorCode::closed, "the parent process has ended"};
  }
  return {};
}

}  // namespace

LocalDatabase::LocalDatabase(const fs::path& directory, const fs::path& program_directory,
                             const Address& address, std::uint32_t max_connection_count)
    : program_directory_(program_directory.empty() ? find_latest_program_directory()
                                                   : absolute(program_directory)),
      log_path_(directory / "postgres.log") {
  if (program_directory_.empty() || !exists(program_directory_ / "initdb")) {
    throw UsageError(
        "found no initdb; install the package postgresql, or pass --postgres-programs DIRECTORY");
  }
  const fs::path password_path = directory / "postgres.password";
  const fs::path data_path = directory / "postgres";
  if (!exists(data_path)) {
    fs::remove(password_path);
    write_new_file(password_path, generate_password(), 0600);
    create_data_directory(data_path, read_text_file(password_path));
  }
  const std::string address_text = to_string(address);
  uri_ = fmt::format("postgresql://pullwire:{}@{}/ledger?sslmode=disable",
                     read_text_file(password_path), address_text);
  server_ = start_program(
      "postgres", data_path,
      {"--listen_addresses=" + get_value(parse_host_and_port(address_text)).host,
       fmt::format("--port={}", address.port),
       "--unix_socket_directories=", fmt::format("--max_connections={}", max_connection_count)});
  while (!is_server_ready(data_path, server_.get_pid())) {
    check_running();
    std::this_thread::sleep_for(10ms);
  }
}

LocalDatabase::~LocalDatabase() {
  // SIGINT requests a fast shutdown, which disconnects the clients and writes a checkpoint.
  server_.send_signal(SIGINT);
  std::ignore = server_.wait_for_exit(make_deadline(kShutdownTimeout));
}

void LocalDatabase::check_running() {
  if (!server_.is_running()) {
    check_exit("postgres", server_);
    throw std::runtime_error(fmt::format("postgres was shut down; see {}", log_path_.native()));
  }
}

/// The directory appears complete or not at all.
void LocalDatabase::create_data_directory(const fs::path& path, const std::string& password) const {
  const fs::path staged = path.native() + ".new";
  remove_all(staged);
  const UniqueDescriptor staged_directory = open_or_create_directory(staged);
  if (geteuid() == 0) {
    check_call(fchown(staged_directory.get(), kUnprivilegedId, kUnprivilegedId), "chown",
               staged.native());
  }
  ChildProcess process = start_program("initdb", staged,
                                       {"--username=pullwire", "--auth=scram-sha-256",
                                        "--pwfile=/dev/stdin", "--no-locale", "--encoding=UTF8"},
                                       password);
  check_exit("initdb", process);
  process = start_program("postgres", staged, {"--single", "--exit_on_error=on", "postgres"},
                          "CREATE DATABASE ledger\n");
  check_exit("postgres", process);
  rename(staged, path);
}

ChildProcess LocalDatabase::start_program(const std::string& program, const fs::path& data_path,
                                          std::vector<std::string> arguments,
                                          std::string_view input) const {
  const UniqueDescriptor log = open_file(AT_FDCWD, log_path_, O_WRONLY | O_CREAT | O_APPEND, 0600);
  const UniqueDescriptor data_directory = open_file(AT_FDCWD, data_path, O_DIRECTORY);
  const UniqueDescriptor input_file(check_call(memfd_create("input", MFD_CLOEXEC), "memfd_create"));
  write_at(input_file, 0, std::as_bytes(std::span(input)));
  // The unprivileged user may not search the ancestors of `data_path`, such as /root.
  arguments.insert(arguments.begin(), {fmt::format("PGDATA=/proc/self/fd/{}", data_directory.get()),
                                       program_directory_ / program});
  const pid_t parent_pid = getpid();
  return get_value(ChildProcess::start_function({.log_descriptor = log.get()}, [&]() -> Status {
    if (dup2(input_file.get(), STDIN_FILENO) < 0 || fcntl(data_directory.get(), F_SETFD, 0) < 0 ||
        chdir("/") < 0) {
      return make_errno_error("prepare " + program);
    }
    // A shell starts a background job with SIGQUIT ignored.
    std::signal(SIGQUIT, SIG_DFL);
    const Status status = drop_privileges(parent_pid);
    return status ? execute_program("/usr/bin/env", arguments) : status;
  }));
}

void LocalDatabase::check_exit(const std::string& program, ChildProcess& process) const {
  if (const Status status = process.wait_for_exit(kNever); !status) {
    const std::vector<std::string> lines = read_lines(log_path_);
    throw std::runtime_error(fmt::format(
        "{} {}; {} ends with: {}", program, status.error().message, log_path_.native(),
        fmt::join(std::span(lines).last(std::min(lines.size(), kQuotedLogLineCount)), " | ")));
  }
}

}  // namespace pullwire::tool
