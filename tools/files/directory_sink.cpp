// Receives files into a directory. Every step can be repeated, after a failure or a crash.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <future>
#include <map>

#include "common/errors.hpp"
#include "files/file_io.hpp"
#include "files/partial_files.hpp"
#include "files/sinks.hpp"

namespace pullwire::tool {
namespace {

/// Bounds the descriptors that one batch holds.
constexpr std::size_t kMaxBatchSize = 64;

/// Errors that the sender's choice of name or size causes, and that no retry can resolve.
bool is_permanent(const std::system_error& error) {
  static constexpr std::array kCodes = {ENOTDIR, EISDIR, ELOOP, ENAMETOOLONG,
                                        EILSEQ,  EINVAL, EFBIG};
  return std::ranges::count(kCodes, error.code().value()) > 0;
}

/// On a busy disk, concurrent syncs share their waits. See journal/file-transfer.md.
void sync_concurrently(const std::map<std::string, const UniqueDescriptor*>& files) {
  const auto policy = files.size() == 1 ? std::launch::deferred : std::launch::async;
  std::vector<std::future<void>> results;
  for (const auto& [key, file] : files) {
    results.push_back(std::async(policy, sync_file, std::cref(*file)));
  }
  for (std::future<void>& result : results) {
    result.get();
  }
}

/// Messages of one sender that share their syncs.
class Batch {
 public:
  Batch(const UniqueDescriptor& root, const std::string& sender_name, bool overwrites)
      : partial_files_(root, sender_name),
        sender_directory_(create_subdirectory(root, sender_name)),
        overwrites_(overwrites) {}

  void write_message(const Message& message) {
    run_step(entries_.emplace_back(), [&](Entry& entry) {
      entry.part = read_incoming_part(message);
      entry.file = partial_files_.write_part(entry.part);
      if (!entry.file && !open_destination(entry.part)) {
        // With a destination, this may be a repeat after the rename; the last part decides.
        throw make_missing_part_rejection(entry.part);
      }
    });
  }

  void commit_files() {
    // By key, because the parts of one file need one sync.
    std::map<std::string, const UniqueDescriptor*> written;
    for (const Entry& entry : entries_) {
      if (entry.file) {
        written.emplace(entry.part.key, &entry.file);
      }
      if (entry.file && entry.part.offset == 0 && !entry.part.is_last) {
        written.emplace("", &partial_files_.get_directory());
      }
    }
    sync_concurrently(written);
    for (Entry& entry : entries_) {
      if (entry.part.is_last && !entry.rejection) {
        run_step(entry, [&](Entry& last) { publish_file(last); });
      }
    }
    for (const auto& [name, directory] : directories_) {
      sync_file(directory);
    }
  }

  void settle_messages(std::deque<Message>& messages, const Output& output) {
    for (const Entry& entry : entries_) {
      if (entry.rejection) {
        reject_part(messages.front(), *entry.rejection, output);
        partial_files_.remove_file(entry.part.key);
      } else {
        consume_part(messages.front(), entry.part, output);
      }
      messages.pop_front();
    }
  }

 private:
  struct Entry {
    IncomingPart part;
    UniqueDescriptor file;
    std::optional<Rejection> rejection;
  };

  template <typename Step>
  static void run_step(Entry& entry, Step step) {
    try {
      step(entry);
    } catch (const Rejection& rejection) {
      entry.rejection = rejection;
    } catch (const std::system_error& error) {
      if (!is_permanent(error)) {
        throw;
      }
      entry.rejection.emplace(RejectionCode::unusable_name, error.what());
    }
  }

  /// Walks one component at a time, so that no symbolic link leads out of the directory.
  const UniqueDescriptor& open_parent(const std::filesystem::path& name) {
    const std::filesystem::path parent = name.parent_path();
    if (!directories_.contains(parent)) {
      UniqueDescriptor directory = open_file(sender_directory_.get(), ".", O_DIRECTORY);
      for (const std::filesystem::path& component : parent) {
        directory = create_subdirectory(directory, component);
      }
      directories_[parent] = std::move(directory);
    }
    return directories_[parent];
  }

  UniqueDescriptor open_destination(const FilePart& part) {
    const std::filesystem::path name = part.name;
    return open_if_exists(open_parent(name).get(), name.filename(),
                          O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  }

  bool has_identical_destination(const IncomingPart& part) {
    const UniqueDescriptor existing = open_destination(part);
    struct stat status {};
    if (!existing || fstat(existing.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
        static_cast<std::uint64_t>(status.st_size) != part.offset + part.data.size()) {
      return false;
    }
    DigestBuilder actual;
    actual.add_file(existing);
    DigestBuilder whole_message;
    whole_message.add_bytes(part.data);
    sync_file(existing);
    return actual.finish_digest() ==
           (part.has_header ? part.digest : whole_message.finish_digest());
  }

  void publish_file(const Entry& entry) {
    const IncomingPart& part = entry.part;
    const std::filesystem::path name = part.name;
    if (entry.file) {
      const int parent = open_parent(name).get();
      if (renameat2(partial_files_.get_directory().get(), part.key.c_str(), parent,
                    name.filename().c_str(), overwrites_ ? 0 : RENAME_NOREPLACE) == 0) {
        return;
      }
      if (errno == ENOENT) {
        // An earlier part of this batch has ended the same transfer.
        throw make_missing_part_rejection(part);
      }
      check_call(errno == EEXIST ? 0 : -1, "rename to", part.name);
    }
    if (!has_identical_destination(part)) {
      throw entry.file ? Rejection(RejectionCode::file_exists,
                                   fmt::format("a different file is named {}", part.name))
                       : make_missing_part_rejection(part);
    }
    partial_files_.remove_file(part.key);
  }

  PartialFiles partial_files_;
  UniqueDescriptor sender_directory_;
  bool overwrites_;
  std::deque<Entry> entries_;
  std::map<std::filesystem::path, UniqueDescriptor> directories_;
};

class DirectorySink final : public Sink {
 public:
  DirectorySink(const std::filesystem::path& directory, bool overwrites, const Output& output)
      : root_(open_or_create_directory(directory)), overwrites_(overwrites), output_(output) {}

  void take_messages(std::deque<Message>& messages) override {
    Batch batch(root_, messages.front().sender_name(), overwrites_);
    for (std::size_t index = 0; index < std::min(messages.size(), kMaxBatchSize); ++index) {
      batch.write_message(messages[index]);
    }
    batch.commit_files();
    batch.settle_messages(messages, output_);
  }

 private:
  UniqueDescriptor root_;
  bool overwrites_;
  const Output& output_;
};

}  // namespace

std::unique_ptr<Sink> create_directory_sink(const std::filesystem::path& directory, bool overwrites,
                                            const Output& output) {
  return std::make_unique<DirectorySink>(directory, overwrites, output);
}

}  // namespace pullwire::tool
