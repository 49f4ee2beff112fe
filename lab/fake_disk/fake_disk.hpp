// A deterministic in-memory disk that can fail in the ways a real one does.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "lab/fake_disk/paged_bytes.hpp"
#include "store/log/file_system.hpp"

namespace pullwire::lab {

struct DiskFaults {
  /// Writes that would make all files together larger than this stop there and fail.
  std::optional<std::uint64_t> capacity;
  /// The probability that a write stores a random prefix and fails.
  double short_write_probability = 0;
  /// The probability that a sync fails. As on Linux, a random subset of the unsynced sectors then
  /// stays readable but is never written unless it is written again.
  double sync_failure_probability = 0;
  /// This many more writes, syncs and directory changes succeed. The next write is short, and all
  /// operations after it fail without effect: the process or machine died inside a store call.
  std::optional<std::uint64_t> operations_until_crash;
  /// Reads that touch these bytes of this file fail.
  std::filesystem::path unreadable_path;
  std::uint64_t unreadable_offset = 0;
  std::uint64_t unreadable_size = 0;
};

/// The contents of every file, by path.
using DiskImage = std::map<std::filesystem::path, std::vector<std::byte>>;

/// Not thread-safe. It must outlive its handles. Directories need no creation.
class FakeDisk final : public FileSystem {
 public:
  /// The unit that a power loss keeps or drops.
  static constexpr std::size_t kSectorSize = 512;

  explicit FakeDisk(std::uint64_t seed) : generator_(seed), inode_count_(seed << 24U) {}
  FakeDisk(const FakeDisk&) = delete;
  FakeDisk& operator=(const FakeDisk&) = delete;

  Result<std::unique_ptr<Directory>> open_directory(const std::filesystem::path& path,
                                                    DirectoryAccess access) override;

  /// Replaces the active faults; `{}` removes them.
  void set_faults(const DiskFaults& faults) { faults_ = faults; }
  /// Whether `operations_until_crash` has run out.
  bool has_crashed() const { return has_crashed_; }

  /// Makes every open handle fail, releases the locks and ends `operations_until_crash`.
  /// Unsynced writes stay readable, and unsynced.
  void kill_process();
  /// Like `kill_process`, but keeps only a random subset of the unsynced sectors and size changes,
  /// and a random prefix of the unsynced directory changes.
  void lose_power();

  /// Returns what a backup program would read now.
  DiskImage take_snapshot() const;
  /// Like `kill_process`, then durably replaces all files. An empty image wipes the disk, and
  /// another disk's image clones it.
  void restore_snapshot(const DiskImage& image);

  std::uint64_t get_used_bytes() const;
  std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  class FakeFile;
  class FakeDirectory;

  struct Inode {
    PagedBytes cached_bytes;
    PagedBytes durable_bytes;
    std::set<std::size_t> dirty_sectors;
    std::uint64_t number = 0;
  };
  using Entries = std::map<std::filesystem::path, std::shared_ptr<Inode>>;

  bool draw_chance(double probability);
  /// Fails if the handle is stale or the crash has happened.
  Status check_handle(std::uint64_t process_index) const;
  /// Like `check_handle`, and counts toward `operations_until_crash`.
  Status begin_change(std::uint64_t process_index);
  /// Makes each dirty sector from offset `begin` to `end` durable with `probability`, and marks
  /// them all as clean.
  void write_back(Inode& inode, double probability, std::uint64_t begin, std::uint64_t end);

  std::mt19937_64 generator_;
  DiskFaults faults_;
  bool has_crashed_ = false;
  std::uint64_t process_index_ = 0;
  std::uint64_t sync_count_ = 0;
  /// Starts from the seed, so that a copy on another disk has other change stamps.
  std::uint64_t inode_count_;
  std::set<std::filesystem::path> locked_directories_;
  /// The durable entries, then the entries after each unsynced change.
  std::vector<Entries> entry_history_{1};
};

}  // namespace pullwire::lab
