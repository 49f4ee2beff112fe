#include "send/input_meter.hpp"

#include <fcntl.h>

#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

constexpr Duration kMinScanInterval = 1s;
constexpr int kScanPauseFactor = 20;
/// A greater age is taken for the effect of a wrong clock.
constexpr Duration kMaxFileAge = std::chrono::days(365);

/// Moving a file into a directory sets its change time, and not its modification time.
Duration compute_age(const FileVersion& version) {
  const Duration time = std::chrono::system_clock::now().time_since_epoch();
  const Duration change_time(version.change_time);
  return change_time > time || change_time < time - kMaxFileAge ? Duration() : time - change_time;
}

}  // namespace

void InputMeter::replace_file(File& file, const File& replacement) {
  if (file.state != State::finished) {
    arrival_times_.erase(arrival_times_.find(file.arrival_time));
  }
  unsent_count_ -= file.state == State::unsent ? 1 : 0;
  unsent_size_ -= file.unsent_size;
  file = replacement;
  if (file.state != State::finished) {
    arrival_times_.insert(file.arrival_time);
  }
  unsent_count_ += file.state == State::unsent ? 1 : 0;
  unsent_size_ += file.unsent_size;
  has_changed_ = true;
}

void InputMeter::start_file(const std::filesystem::path& path) {
  // An argument may be a symbolic link.
  std::error_code error;
  const auto version =
      FileVersion::read_version(AT_FDCWD, is_watching_ ? path : canonical(path, error));
  if (path == "-" || !version || !version->is_regular) {
    return;
  }
  const auto [entry, is_new] = files_.try_emplace(path);
  File& file = entry->second;
  const bool is_known =
      file.state != State::finished && version->has_same_modification(file.version);
  Instant arrival_time =
      is_known ? file.arrival_time : read_clock() - (is_watching_ ? compute_age(*version) : 0s);
  if (is_new) {
    // Moving a directory into the spool sets no time of its files.
    arrival_time = std::max(arrival_time, complete_scan_time_);
  }
  replace_file(file, {State::unsent, *version, version->size, arrival_time});
}

void InputMeter::record_part(const std::filesystem::path& path, std::uint64_t data_size,
                             bool is_last) {
  if (const auto entry = files_.find(path);
      entry != files_.end() && entry->second.state == State::unsent) {
    File file = entry->second;
    file.state = is_last ? State::submitted : State::unsent;
    file.unsent_size = is_last ? 0 : file.unsent_size - std::min(file.unsent_size, data_size);
    replace_file(entry->second, file);
  }
}

void InputMeter::finish_file(const std::filesystem::path& path, bool will_retry) {
  if (const auto entry = files_.find(path); entry != files_.end()) {
    File& file = entry->second;
    replace_file(file, {will_retry ? State::unsent : State::finished, file.version,
                        will_retry ? file.version.size : 0, file.arrival_time});
  }
}

void InputMeter::scan_directories(const std::vector<std::filesystem::path>& directories) {
  const Instant start_time = read_clock();
  if (start_time < next_scan_time_) {
    return;
  }
  std::set<std::filesystem::path> found_paths;
  bool is_complete = true;
  for (const std::filesystem::path& directory : directories) {
    for (const InputFile& input : list_input_files(directory, {.skips_hidden = true})) {
      found_paths.insert(input.path);
      is_complete = is_complete && input.is_listed && input.listing_error.empty();
      const auto entry = files_.find(input.path);
      const auto version = FileVersion::read_version(AT_FDCWD, input.path);
      if (entry == files_.end() || (entry->second.state != State::submitted && version &&
                                    !version->has_same_modification(entry->second.version))) {
        start_file(input.path);
      }
    }
  }
  for (auto entry = files_.begin(); entry != files_.end();) {
    if (entry->second.state == State::submitted || found_paths.contains(entry->first)) {
      ++entry;
    } else {
      replace_file(entry->second, {});
      entry = files_.erase(entry);
    }
  }
  complete_scan_time_ = is_complete ? start_time : Instant::min();
  next_scan_time_ =
      start_time + std::max(kMinScanInterval, kScanPauseFactor * (read_clock() - start_time));
}

void InputMeter::publish_backlog(Connection& connection) {
  if (std::exchange(has_changed_, false)) {
    connection.set_input_backlog(
        {unsent_count_, unsent_size_,
         arrival_times_.empty() ? 0s : read_clock() - *arrival_times_.begin()});
  }
}

}  // namespace pullwire::tool
