// The input describes the files of an outbox or a receipt store: frames with valid checksums and
// arbitrary contents, and damage. A store is refused as corrupt, or it opens and accepts a commit.
#include "fuzz/fuzz_input.hpp"
#include "lab/fake_crypto/fake_random.hpp"
#include "lab/fake_disk/fake_disk.hpp"
#include "store/backends/directory_receipts.hpp"
#include "store/log/log_frame.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "store/outbox/outbox_records.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {
namespace {

constexpr std::string_view kDirectory = "/store";
constexpr std::size_t kMaxStepCount = 12;
constexpr LogOptions kOptions{.min_checkpoint_offset = 2 * kLogBlockSize,
                              .retained_file_size = 4 * kLogBlockSize};

// The empty store on `disk` supplies the file names and the header that identify the format.
void write_files(FuzzInput& input, lab::FakeDisk& disk) {
  const lab::DiskImage image = disk.take_snapshot();
  const auto directory = *disk.open_directory(kDirectory, DirectoryAccess::exclusive);
  std::vector<std::unique_ptr<File>> files;
  for (const auto& [path, bytes] : image) {
    if (path.extension() == ".log") {
      files.push_back(*directory->create_file(path.filename()));
    }
  }
  const FrameHeader first_header = parse_frame_header(image.begin()->second, 0).value();
  PW_CHECK(files.size() == 2);
  for (std::size_t step = 0; step < kMaxStepCount && !input.empty(); ++step) {
    const std::uint8_t selector = input.take_byte();
    File& file = *files.at(selector & 1U);
    const std::uint64_t size = *file.get_size();
    FrameHeader header = first_header;
    if (selector < 192) {
      header.offset = size;
      header.kind = static_cast<FrameKind>(input.take_number(size == 0 ? 1 : 2));
      header.generation = input.take_number(1);
      header.version = static_cast<std::uint16_t>(input.take_number(header.version));
      const ByteSpan body = input.take_bytes(input.take_byte());
      PW_CHECK(write_frame(file, header, {&body, 1}));
      PW_CHECK(file.truncate_to(header.get_next_offset()));
    } else if (selector < 240) {
      const std::uint64_t offset = input.take_byte() % 8 * kLogBlockSize + input.take_byte();
      const ByteSpan damage = input.take_bytes(input.take_byte());
      PW_CHECK(file.write_bytes(offset, {&damage, 1}));
    } else {
      PW_CHECK(file.truncate_to(input.take_value<std::uint16_t>() % (size + 1)));
    }
  }
}

/// Has the outbox itself write segments and blocks for arbitrary records, then damages its files.
void write_damaged_outbox(FuzzInput& input, lab::FakeDisk& disk, OutboxStore& store) {
  std::uint64_t next_sequence = 0;
  for (std::size_t step = 0; step < kMaxStepCount && !input.empty(); ++step) {
    const std::uint8_t selector = input.take_byte();
    const std::uint64_t sequence = input.take_byte() % (next_sequence + 1);
    OutboxRecord record{"receiver", StoredAcknowledgement{sequence}};
    if (selector < 160) {
      record.change = StoredMessage{.sequence = std::max(next_sequence, sequence + 1),
                                    .payload = copy_payload(input.take_bytes(selector))};
    } else if (selector < 190) {
      record.change = StoredOutcome{sequence};
    } else if (selector < 220) {
      record.change = StoredCancellation{{sequence, sequence + 1}};
    }
    next_sequence = std::max(next_sequence, sequence + 1) + 1;
    PW_CHECK(store.commit_records({&record, 1}));
  }
  lab::DiskImage image = disk.take_snapshot();
  for (std::size_t step = 0; step < kMaxStepCount && !input.empty(); ++step) {
    std::vector<std::byte>& bytes =
        std::next(image.begin(), input.take_byte() % std::ssize(image))->second;
    const std::size_t offset =
        (input.take_byte() * kLogBlockSize + input.take_byte()) % (bytes.size() + 1);
    const ByteSpan damage = input.take_bytes(input.take_byte());
    bytes.resize(input.take_byte() < 16 ? offset + damage.size()
                                        : std::max(bytes.size(), offset + damage.size()));
    std::ranges::copy(damage, bytes.begin() + static_cast<std::ptrdiff_t>(offset));
  }
  disk.restore_snapshot(image);
}

void fuzz_outbox(FuzzInput& input, lab::FakeDisk& disk, RandomSource& random) {
  const auto open_outbox = [&] {
    return open_directory_outbox(disk, random, kDirectory, kOptions, 3 * kMinMessageCharge);
  };
  PW_CHECK(open_outbox());
  if (input.take_flag()) {
    write_damaged_outbox(input, disk, *open_outbox()->store);
  } else {
    write_files(input, disk);
  }
  const bool is_readable = static_cast<bool>(inspect_outbox(disk, kDirectory));
  const auto outbox = open_outbox();
  if (!outbox) {
    PW_CHECK(outbox.error().code == ErrorCode::corrupt_storage);
    return;
  }
  for (const auto& [name, connection] : outbox->recovered.connections) {
    PW_CHECK(outbox->store->read_entries(name, 0));
  }
  const OutboxRecord record{"receiver", StoredReceiptStoreId{}};
  PW_CHECK(is_readable && outbox->store->commit_records({&record, 1}));
  disk.lose_power();
  PW_CHECK(open_outbox());
}

void fuzz_receipts(FuzzInput& input, lab::FakeDisk& disk, RandomSource& random) {
  const auto open_store = [&] {
    return open_directory_receipts(disk, random, kDirectory, kOptions);
  };
  PW_CHECK(open_store());
  write_files(input, disk);
  const bool is_readable = static_cast<bool>(inspect_receipts(disk, kDirectory));
  const AttachOperation attach{
      .key = {"sender", "outbox", "receiver"},
      .request = {.is_first_attach = true, .streams = {{random.draw_value<StreamId>(), {0, 1}}}},
      .is_only_receiver = true};
  if (const auto store = open_store()) {
    // A damaged row fails the inspection, but costs the store only the attaches that read it.
    PW_CHECK(attach_connections(**store, {&attach, 1}) && exchange_reports(**store, {}));
  } else {
    PW_CHECK(!is_readable && store.error().code == ErrorCode::corrupt_storage);
  }
}

}  // namespace
}  // namespace pullwire

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pullwire::FuzzInput input(data, size);
  pullwire::lab::FakeDisk disk(1);
  pullwire::FakeRandom random(1);
  (input.take_flag() ? pullwire::fuzz_outbox : pullwire::fuzz_receipts)(input, disk, random);
  return 0;
}
