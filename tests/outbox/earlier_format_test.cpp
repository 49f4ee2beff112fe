// An outbox of log format 1 or 2 is imported whole, or refused without a change.
#include "store/log/log_frame.hpp"
#include "tests/outbox/fixture_image.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

using testing::HasSubstr;

/// The parameter is the name of a fixture.
class EarlierOutboxFormat : public testing::TestWithParam<const char*> {
 protected:
  EarlierOutboxFormat() {
    disk_.restore_snapshot(intact_image_);
    expected_ = describe_outbox(require_value(open_outbox()));
  }

  Result<OpenedOutbox> open_outbox() { return open_directory_outbox(disk_, random_, "/outbox"); }

  void expect_whole_import() {
    disk_.set_faults({});
    EXPECT_EQ(describe_outbox(require_value(open_outbox())), expected_);
    disk_.lose_power();
    EXPECT_EQ(require_value(inspect_outbox(disk_, "/outbox")).log.format_version, 3);
    EXPECT_EQ(describe_outbox(require_value(open_outbox())), expected_);
  }

  /// Returns whether the outbox in `image` is refused.
  bool check_damaged_image(const lab::DiskImage& image) {
    disk_.restore_snapshot(image);
    const auto outbox = open_outbox();
    if (outbox) {
      EXPECT_EQ(describe_outbox(*outbox), expected_);
    } else {
      EXPECT_EQ(outbox.error().code, ErrorCode::corrupt_storage);
      EXPECT_TRUE(disk_.take_snapshot() == image);
    }
    return !outbox;
  }

  const lab::DiskImage intact_image_ = read_fixture_image(GetParam());
  lab::FakeDisk disk_{1};
  SystemRandom random_;
  std::string expected_;
};

TEST_P(EarlierOutboxFormat, FlippedBitIsRefusedOrHarmless) {
  int refused_count = 0;
  for (const auto& [path, bytes] : intact_image_) {
    for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
      if (bytes[offset] != std::byte{} && offset % kFileBlockSize <= 200) {
        SCOPED_TRACE(fmt::format("{} at offset {}", path.native(), offset));
        lab::DiskImage image = intact_image_;
        image[path][offset] ^= std::byte{4};
        refused_count += check_damaged_image(image) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(refused_count, 100);
}

TEST_P(EarlierOutboxFormat, ZeroedBlockIsRefusedOrHarmless) {
  int refused_count = 0;
  for (const auto& [path, bytes] : intact_image_) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += kFileBlockSize) {
      SCOPED_TRACE(fmt::format("{} at offset {}", path.native(), offset));
      lab::DiskImage image = intact_image_;
      std::fill_n(&image[path][offset], std::min(kFileBlockSize, bytes.size() - offset),
                  std::byte{});
      refused_count += image != intact_image_ && check_damaged_image(image) ? 1 : 0;
    }
  }
  EXPECT_GT(refused_count, 1);
}

TEST_P(EarlierOutboxFormat, TruncationIsRefusedOrHarmless) {
  const FrameHeader first_header = parse_frame_header(intact_image_.begin()->second, 0).value();
  lab::DiskImage full_image = intact_image_;
  for (auto& [path, bytes] : full_image) {
    // The fixtures lack the zeros that the writer of format 2 preallocated.
    bytes.resize(first_header.version == 2 ? 1280_KiB : bytes.size());
  }
  EXPECT_FALSE(check_damaged_image(full_image));
  int refused_count = 0;
  for (const auto& [path, bytes] : intact_image_) {
    // Behind its checkpoint, a truncated file of format 1 equals that of a crash in a commit.
    const std::size_t end =
        first_header.version == 2
            ? bytes.size()
            : sizeof(FrameHeader) + parse_frame_header(bytes, 0).value().body_size;
    for (std::size_t size = 0; size < end; ++size) {
      if (size % kFileBlockSize <= 64 && size % 4 == 0) {
        SCOPED_TRACE(fmt::format("{} with size {}", path.native(), size));
        lab::DiskImage image = full_image;
        image[path].resize(size);
        refused_count += check_damaged_image(image) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(refused_count, 10);
}

// The zeros are those that the error for a file without its seal tells the operator to append.
TEST_P(EarlierOutboxFormat, NoCutLosesAnythingWithoutAReport) {
  for (const auto& [path, bytes] : intact_image_) {
    for (std::size_t size = 0; size < bytes.size();
         size += size % kFileBlockSize < 64 ? 32 : 4032) {
      for (const bool is_extended : {false, true}) {
        SCOPED_TRACE(fmt::format("{} with size {}, extended {}", path.native(), size, is_extended));
        lab::DiskImage image = intact_image_;
        image[path].resize(size);
        image[path].resize(is_extended ? 1280_KiB : size);
        disk_.restore_snapshot(image);
        // An import that fails must keep the evidence.
        disk_.set_faults({.capacity = disk_.get_used_bytes()});
        std::ignore = open_outbox();
        disk_.set_faults({});
        if (const auto outbox = open_outbox(); outbox && describe_outbox(*outbox) != expected_) {
          EXPECT_THAT(outbox->recovered.damage_report.text, HasSubstr("cut"));
        }
      }
    }
  }
  disk_.restore_snapshot(intact_image_);
  EXPECT_EQ(require_value(open_outbox()).recovered.damage_report.text, "");
}

TEST_P(EarlierOutboxFormat, CrashDuringTheImportLosesNothing) {
  for (const bool loses_power : {false, true, true, true}) {
    bool has_crashed = true;
    for (std::uint64_t operation_count = 0; has_crashed; ++operation_count) {
      SCOPED_TRACE(operation_count);
      disk_.restore_snapshot(intact_image_);
      disk_.set_faults({.operations_until_crash = operation_count});
      std::ignore = open_outbox();
      has_crashed = disk_.has_crashed();
      loses_power ? disk_.lose_power() : disk_.kill_process();
      expect_whole_import();
    }
  }
}

TEST_P(EarlierOutboxFormat, FailedWritesDuringTheImportLoseNothing) {
  for (int attempt = 0; attempt < 40; ++attempt) {
    disk_.restore_snapshot(intact_image_);
    disk_.set_faults({.short_write_probability = 0.1, .sync_failure_probability = 0.3});
    std::ignore = open_outbox();
    std::ignore = open_outbox();
    disk_.lose_power();
    expect_whole_import();
  }
}

TEST_P(EarlierOutboxFormat, FullDiskDuringTheImportLosesNothing) {
  bool is_imported = false;
  for (std::uint64_t free_size = 0; !is_imported; free_size = 2 * free_size + kFileBlockSize) {
    SCOPED_TRACE(free_size);
    disk_.restore_snapshot(intact_image_);
    disk_.set_faults({.capacity = disk_.get_used_bytes() + free_size});
    if (const auto outbox = open_outbox()) {
      is_imported = true;
      EXPECT_NE(free_size, 0U);
    } else {
      EXPECT_THAT(outbox.error().message, HasSubstr("free that space and open it again"));
    }
    disk_.lose_power();
    expect_whole_import();
  }
}

INSTANTIATE_TEST_SUITE_P(Fixtures, EarlierOutboxFormat,
                         testing::Values("outbox-0.1.0-unacknowledged", "outbox-0.1.0-two-starts",
                                         "outbox-release-0.1.0", "outbox-v1", "outbox-v2"));

}  // namespace
}  // namespace pullwire
