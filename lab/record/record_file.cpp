#include "lab/record/record_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <system_error>

namespace pullwire::lab {
namespace {

// A file is an 8-byte type tag, padded to kHeaderSize, followed by the records.
constexpr std::size_t kHeaderSize = 64;

template <typename Record>
constexpr std::uint64_t get_type_tag() {
  constexpr std::uint64_t kMagic = 0x5057'5245'0000'0000;
  constexpr std::uint64_t kKind = std::is_same_v<Record, SendRecord>        ? 1
                                  : std::is_same_v<Record, ReceiveRecord>   ? 2
                                  : std::is_same_v<Record, TimelineSample>  ? 3
                                  : std::is_same_v<Record, LedgerCount>     ? 5
                                  : std::is_same_v<Record, ReconnectSample> ? 6
                                                                            : 4;
  return kMagic | kKind << 24U | sizeof(Record);
}

struct Mapping {
  std::shared_ptr<void> address;
  std::size_t size = 0;

  std::uint64_t& get_type_tag() const { return *static_cast<std::uint64_t*>(address.get()); }

  template <typename Record>
  std::span<Record> get_records() const {
    void* first = static_cast<std::byte*>(address.get()) + kHeaderSize;
    return {static_cast<Record*>(first), (size - kHeaderSize) / sizeof(Record)};
  }
};

Error make_system_error(const std::filesystem::path& path) {
  return {ErrorCode::storage, fmt::format("cannot map record file {}: {}", path.string(),
                                          std::system_category().message(errno))};
}

Error make_format_error(const std::filesystem::path& path, std::string_view cause) {
  return {ErrorCode::corrupt_storage, fmt::format("record file {} {}", path.string(), cause)};
}

/// Maps the whole file. With `initial_size` > 0 it is writable, and an empty file gets that size.
Result<Mapping> map_descriptor(int descriptor, const std::filesystem::path& path,
                               std::size_t initial_size) {
  struct stat status {};
  if (descriptor < 0 || fstat(descriptor, &status) != 0) {
    return make_system_error(path);
  }
  const auto size = status.st_size > 0 ? static_cast<std::size_t>(status.st_size) : initial_size;
  if (size < kHeaderSize) {
    return make_format_error(path, "is truncated");
  }
  if (status.st_size == 0 && ftruncate(descriptor, static_cast<off_t>(size)) != 0) {
    return make_system_error(path);
  }
  const int protection = initial_size > 0 ? PROT_READ | PROT_WRITE : PROT_READ;
  void* address = mmap(nullptr, size, protection, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    return make_system_error(path);
  }
  return Mapping{{address, [size](void* start) { munmap(start, size); }}, size};
}

Result<Mapping> map_file(const std::filesystem::path& path, std::size_t initial_size) {
  const int flags = initial_size > 0 ? O_RDWR | O_CREAT : O_RDONLY;
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0644);
  auto mapping = map_descriptor(descriptor, path, initial_size);
  if (descriptor >= 0) {
    close(descriptor);
  }
  return mapping;
}

template <typename Record>
bool is_used(const Record& record) {
  if constexpr (std::is_same_v<Record, SendRecord>) {
    return record.used;
  } else if constexpr (std::is_same_v<Record, ReceiveRecord>) {
    return record.get_handed_count() > 0;
  } else {
    return std::ranges::any_of(std::as_bytes(std::span(&record, 1)),
                               [](std::byte value) { return value != std::byte{0}; });
  }
}

/// Returns false if the file holds anything but whole records of this type.
template <typename Record>
bool append_used_records(const Mapping& mapping, std::vector<Record>& output) {
  if (mapping.get_type_tag() != get_type_tag<Record>() ||
      (mapping.size - kHeaderSize) % sizeof(Record) != 0) {
    return false;
  }
  std::ranges::copy_if(mapping.get_records<const Record>(), std::back_inserter(output),
                       is_used<Record>);
  return true;
}

}  // namespace

template <typename Record>
Result<RecordFile<Record>> RecordFile<Record>::open(const std::filesystem::path& path,
                                                    std::size_t record_count) {
  const std::size_t size = kHeaderSize + record_count * sizeof(Record);
  auto mapping = map_file(path, size);
  if (!mapping) {
    return mapping.error();
  }
  std::uint64_t stored_tag = 0;
  const bool is_new = std::atomic_ref(mapping->get_type_tag())
                          .compare_exchange_strong(stored_tag, get_type_tag<Record>());
  if (mapping->size != size || (!is_new && stored_tag != get_type_tag<Record>())) {
    return make_format_error(
        path, fmt::format("does not hold {} records of the requested type", record_count));
  }
  RecordFile file;
  file.mapping_ = mapping->address;
  file.records_ = mapping->template get_records<Record>();
  return file;
}

template class RecordFile<SendRecord>;
template class RecordFile<ReceiveRecord>;
template class RecordFile<LedgerCount>;
template class RecordFile<TimelineSample>;
template class RecordFile<ReconnectSample>;
template class RecordFile<GatewayTotals>;
template class RecordFile<ControlSlot>;

Result<Records> read_records(const std::filesystem::path& directory) {
  Records records;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() != kRecordFileExtension) {
      continue;
    }
    const auto mapping = map_file(entry->path(), 0);
    if (!mapping) {
      return mapping.error();
    }
    if (!append_used_records(*mapping, records.sends) &&
        !append_used_records(*mapping, records.receives) &&
        !append_used_records(*mapping, records.ledger_counts) &&
        !append_used_records(*mapping, records.samples) &&
        !append_used_records(*mapping, records.reconnects) &&
        !append_used_records(*mapping, records.gateways)) {
      return make_format_error(entry->path(), "is truncated or has an unknown format");
    }
  }
  if (error) {
    return Error{ErrorCode::storage, fmt::format("cannot read record directory {}: {}",
                                                 directory.string(), error.message())};
  }
  return records;
}

}  // namespace pullwire::lab
