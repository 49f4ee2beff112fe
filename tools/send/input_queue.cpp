#include "send/input_queue.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "files/file_io.hpp"
#include "send/probe_entry.hpp"

namespace pullwire::tool {
namespace {

/// Orders the files with one original path from old to new. That of an unfinished removal is older,
/// and a removal uses a staging directory if an older file has the hidden name.
int get_version_rank(const std::filesystem::path& path) {
  if (get_original_path(path) == path) {
    return 2;
  }
  return is_staging_directory(path.parent_path()) ? 1 : 0;
}

bool is_subdirectory(const UniqueDescriptor& directory, const std::string& name) {
  struct stat status {};
  return fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         S_ISDIR(status.st_mode);
}

/// The number of open descriptors does not depend on the depth. Throws std::system_error.
void list_directory(const InputFile& directory, const ListingOptions& options,
                    std::vector<InputFile>& files, std::vector<InputFile>& directories) {
  const std::filesystem::path& root = directory.is_listed ? directory.root : directory.path;
  const UniqueDescriptor descriptor = open_descendant(
      open_file(AT_FDCWD, root, O_PATH | O_DIRECTORY), directory.path.lexically_relative(root));
  for (const std::string& entry_name : list_entry_names(descriptor)) {
    const std::filesystem::path path = directory.path / entry_name;
    const bool is_directory = is_subdirectory(descriptor, entry_name);
    const auto name = (options.restores_removals ? get_original_path(path) : path).filename();
    if (options.restores_removals && is_directory && is_staging_directory(path)) {
      if (!is_probe_in_use(descriptor, entry_name) &&
          unlinkat(descriptor.get(), entry_name.c_str(), AT_REMOVEDIR) != 0 && errno != ENOENT) {
        directories.push_back(
            {.path = path, .name = directory.name, .is_listed = true, .root = root});
      }
    } else if (!options.skips_hidden || !name.native().starts_with('.')) {
      InputFile input{.path = options.restores_removals ? restore_source(root, path) : path,
                      .name = directory.name / name,
                      .is_listed = true,
                      .root = root};
      (is_directory ? directories : files).push_back(std::move(input));
    } else if (options.report_hidden) {
      options.report_hidden(path);
    }
  }
}

}  // namespace

std::vector<InputFile> list_input_files(const std::filesystem::path& path,
                                        const ListingOptions& options) {
  if (std::error_code error; !is_directory(path, error)) {
    return {{path, path.filename()}};
  }
  std::vector<InputFile> files;
  for (std::vector<InputFile> directories = {{path}}; !directories.empty();) {
    const InputFile directory = std::move(directories.back());
    directories.pop_back();
    try {
      list_directory(directory, options, files, directories);
    } catch (const std::system_error& error) {
      files.push_back(directory);
      files.back().listing_error = "cannot list the directory: " + error.code().message();
    }
  }
  std::ranges::sort(files, [](const InputFile& left, const InputFile& right) {
    if (left.name != right.name) {
      return left.name < right.name;
    }
    return get_version_rank(left.path) < get_version_rank(right.path);
  });
  return files;
}

bool is_in_directories(const InputFile& input,
                       const std::vector<std::filesystem::path>& directories) {
  return std::ranges::count(directories, input.is_listed ? input.root : input.path) != 0;
}

void InputQueue::scan_directories(const std::vector<std::filesystem::path>& directories) {
  const Instant now = read_clock();
  std::set<std::filesystem::path> found_paths;
  std::set<std::string> found_names;
  for (const std::filesystem::path& directory : directories) {
    for (InputFile& input : list_input_files(directory, {true, true})) {
      if (!input.is_listed && input.listing_error.empty()) {
        input.listing_error = "the watched directory is gone";
      }
      found_paths.insert(input.path);
      found_names.insert(input.name);
      const auto version = FileVersion::read_version(AT_FDCWD, input.path);
      const auto [entry, is_new] = watched_files_.try_emplace(input.path);
      WatchedFile& file = entry->second;
      if (is_new || (file.retry_time && (now >= *file.retry_time || version != file.version))) {
        input.attempt_count = version == file.version ? file.input.attempt_count : 0;
        input.may_be_taken = version == file.version && file.input.may_be_taken;
        input.needs_repeat_header = input.may_be_taken && file.input.needs_repeat_header;
        input.delivered_state = file.input.delivered_state;
        if (input.delivered_state || input.may_be_taken) {
          input.record_id = file.input.record_id;
        }
        const bool is_marked = file.is_marked && version && file.version &&
                               version->has_same_modification(*file.version);
        file = {.input = input, .version = version, .is_marked = is_marked};
        waiting_files_.push_back(std::move(input));
      }
    }
  }
  std::erase_if(watched_files_, [&](const auto& entry) {
    return entry.second.retry_time && !found_paths.contains(entry.first);
  });
  std::erase_if(name_owners_,
                [&](const auto& entry) { return !found_names.contains(entry.first); });
  std::erase_if(shared_names_, [&](const auto& name) { return !found_names.contains(name); });
}

void InputQueue::defer_file(const InputFile& input, Duration delay) {
  if (const auto entry = watched_files_.find(input.path); entry != watched_files_.end()) {
    entry->second.input = input;
    entry->second.retry_time = make_deadline(delay);
  }
}

void InputQueue::retain_directories(const std::vector<std::filesystem::path>& directories) {
  std::erase_if(waiting_files_, [&](const InputFile& input) {
    const bool is_retained = is_in_directories(input, directories);
    if (!is_retained) {
      forget_file(input);
    }
    return !is_retained;
  });
}

void InputQueue::mark_files() {
  for (auto& [path, file] : watched_files_) {
    file.is_marked = true;
  }
}

void InputQueue::mark_file(const std::filesystem::path& path) {
  if (const auto entry = watched_files_.find(path); entry != watched_files_.end()) {
    entry->second.is_marked = true;
  }
}

bool InputQueue::has_marked_files() const {
  return std::ranges::any_of(watched_files_, [](const auto& entry) {
    const WatchedFile& file = entry.second;
    return file.is_marked && file.retry_time != kNever && !file.input.delivered_state &&
           !file.input.needs_repeat_header;
  });
}

bool InputQueue::will_retry(const InputFile& input) const {
  if (const auto entry = watched_files_.find(input.path); entry != watched_files_.end()) {
    return entry->second.retry_time.value_or(kNever) != kNever &&
           !entry->second.input.delivered_state;
  }
  const auto retries_end = std::ranges::find(waiting_files_, 0U, &InputFile::attempt_count);
  return std::ranges::count(waiting_files_.begin(), retries_end, input.path, &InputFile::path) != 0;
}

bool InputQueue::has_name_collision(const InputFile& input) const {
  const auto owner = name_owners_.find(input.name);
  return owner != name_owners_.end() &&
         (owner->second != input.path || shared_names_.contains(input.name));
}

bool InputQueue::must_keep_existing(const InputFile& input) const {
  if (!has_name_collision(input) || name_owners_.at(input.name) == input.path) {
    return false;
  }
  const std::filesystem::path& owner = name_owners_.at(input.name);
  return get_original_path(owner) != get_original_path(input.path) ||
         get_version_rank(input.path) <= get_version_rank(owner);
}

void InputQueue::claim_name(const InputFile& input) {
  if (!must_keep_existing(input)) {
    name_owners_[input.name] = input.path;
  } else {
    shared_names_.insert(input.name);
  }
}

void InputQueue::reassign_name(const InputFile& input, bool is_delivered) {
  if (!input.path.empty() && must_keep_existing(input)) {
    name_owners_[input.name] = is_delivered ? input.path : "";
  }
}

}  // namespace pullwire::tool
