#include "runtime/sender/revocation_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "runtime/os/system.hpp"
#include "runtime/receiver/revocation_store.hpp"

namespace pullwire {
namespace {

/// Sets errno if it returns false.
bool replace_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.native() + ".new";
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      std::fopen(temporary_path.c_str(), "we"), std::fclose);
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
      std::fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return false;
  }
  const UniqueDescriptor directory(open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  return directory && fsync(directory.get()) == 0;
}

}  // namespace

RevocationFile::RevocationFile(const std::optional<std::filesystem::path>& directory,
                               OpenSslEngine& engine)
    : engine_(engine) {
  if (std::error_code error; directory) {
    path_ = absolute(*directory / kRevocationFileName, error);
  }
}

Status RevocationFile::load_lists(const Logger& logger) {
  if (std::error_code error; exists(path_, error) || error) {
    const std::lock_guard lock(mutex_);
    std::ifstream file(path_);
    std::getline(file, stored_value_, '\0');
    if (!file.is_open() || file.bad()) {
      return Error{ErrorCode::storage,
                   "cannot read " + path_.native() +
                       "; if that lasts, delete it and pass the current revocation_list"};
    }
    if (!file.eof() || !engine_.add_revocations(stored_value_)) {
      logger.write_line(LogLevel::error,
                        path_.native() + " is damaged, so only revocation_list applies");
      stored_value_ = "damaged";
    }
  }
  if (const Status status = store_lists(); !status) {
    logger.write_line(LogLevel::warning, status.error().message);
  }
  return {};
}

Status RevocationFile::store_lists() {
  if (path_.empty()) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  std::string value = engine_.encode_revocations();
  if (value != stored_value_ && !replace_file(path_, value)) {
    const std::string cause = std::generic_category().message(errno);
    return make_unstored_lists_error(path_.native() + ": " + cause);
  }
  stored_value_ = std::move(value);
  return {};
}

}  // namespace pullwire
