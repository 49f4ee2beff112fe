#include "send/input_queue.hpp"

#include <fcntl.h>

#include <algorithm>
#include <set>

namespace pullwire::tool {
namespace {

/// Holds one descriptor at a time, whatever the depth.
void list_directory(const InputFile& directory, ListingOptions options,
                    std::vector<InputFile>& files, std::vector<InputFile>& directories) {
  std::error_code error;
  std::vector<std::filesystem::directory_entry> entries;
  for (std::filesystem::directory_iterator entry(directory.path, error), end;
       !error && entry != end; entry.increment(error)) {
    entries.push_back(*entry);
  }
  if (error) {
    files.push_back(directory);
    files.back().listing_error = "cannot list the directory: " + error.message();
  }
  for (const std::filesystem::directory_entry& entry : entries) {
    const std::filesystem::path& path = entry.path();
    const auto name = (options.restores_removals ? get_original_path(path) : path).filename();
    if (!options.skips_hidden || !name.native().starts_with('.')) {
      InputFile input{.path = options.restores_removals ? restore_source(path) : path,
                      .name = directory.name / name,
                      .is_listed = true};
      const bool is_directory = !entry.is_symlink(error) && entry.is_directory(error);
      (is_directory ? directories : files).push_back(std::move(input));
    }
  }
}

}  // namespace

std::vector<InputFile> list_input_files(const std::filesystem::path& path, ListingOptions options) {
  if (std::error_code error; !is_directory(path, error)) {
    return {{path, path.filename()}};
  }
  std::vector<InputFile> files;
  for (std::vector<InputFile> directories = {{path}}; !directories.empty();) {
    const InputFile directory = std::move(directories.back());
    directories.pop_back();
    list_directory(directory, options, files, directories);
  }
  // Of two files with one name, that of an unfinished removal is the older.
  std::ranges::sort(files, {}, [](const InputFile& file) {
    return std::pair<std::string_view, bool>(file.name,
                                             file.name.ends_with(file.path.filename().native()));
  });
  return files;
}

void InputQueue::scan_directories(const std::vector<std::filesystem::path>& directories) {
  const Instant now = read_clock();
  std::set<std::filesystem::path> found_paths;
  for (const std::filesystem::path& directory : directories) {
    for (InputFile& input : list_input_files(directory, {true, true})) {
      if (!input.is_listed && input.listing_error.empty()) {
        input.listing_error = "the watched directory is gone";
      }
      found_paths.insert(input.path);
      const auto version = FileVersion::read_version(AT_FDCWD, input.path);
      const auto [entry, is_new] = watched_files_.try_emplace(input.path);
      WatchedFile& file = entry->second;
      if (is_new || (file.retry_time && (now >= *file.retry_time || version != file.version))) {
        input.attempt_count = version == file.version ? file.input.attempt_count : 0;
        input.delivered_state = file.input.delivered_state;
        file = {input, version};
        waiting_files_.push_back(std::move(input));
      }
    }
  }
  std::erase_if(watched_files_, [&](const auto& entry) {
    return entry.second.retry_time && !found_paths.contains(entry.first);
  });
}

void InputQueue::defer_file(const InputFile& input, Duration delay) {
  if (const auto entry = watched_files_.find(input.path); entry != watched_files_.end()) {
    entry->second.input = input;
    entry->second.retry_time = make_deadline(delay);
  }
}

}  // namespace pullwire::tool
