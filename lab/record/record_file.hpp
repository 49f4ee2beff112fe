// Arrays of records in shared file mappings. What was written survives SIGKILL, and every process
// that opens the file sees it at once.
#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "lab/record/records.hpp"

namespace pullwire::lab {

/// read_records() reads the files whose name ends in this.
inline constexpr std::string_view kRecordFileExtension = ".records";

/// `Record` is ControlSlot or the element type of a member of Records.
/// Copies share the mapping.
template <typename Record>
class RecordFile {
 public:
  /// Opens `path`, or creates it with `record_count` unused records. Any number of processes may
  /// do so concurrently. The file is sparse, so unused records need no space.
  static Result<RecordFile> open(const std::filesystem::path& path, std::size_t record_count);

  std::span<Record> get_records() const { return records_; }
  Record& operator[](std::size_t index) const { return records_[index]; }

 private:
  std::shared_ptr<void> mapping_;
  std::span<Record> records_;
};

/// Returns the used records of every record file under `directory`, at any depth.
Result<Records> read_records(const std::filesystem::path& directory);

}  // namespace pullwire::lab
