#include "store/directory_outbox.hpp"

#include "store/log.hpp"
#include "store/outbox_state.hpp"

namespace pullwire {
namespace {

constexpr LogFormat kOutboxFormat{.name = "outbox", .magic = {'P', 'W', 'O', 'B'}, .version = 2};

class DirectoryOutbox final : public OutboxStore {
 public:
  DirectoryOutbox(Log log, OutboxState state) : log_(std::move(log)), state_(std::move(state)) {}

  Status commit_records(std::span<const OutboxRecord> records) override {
    FrameBody changes;
    encode_outbox_records(records, changes);
    Status status = log_.commit_changes(changes, state_.estimate_encoded_size(),
                                        [this](FrameBody& body) { state_.encode_state(body); });
    if (status) {
      for (const OutboxRecord& record : records) {
        state_.apply_record(record);
      }
    }
    return status;
  }

 private:
  Log log_;
  OutboxState state_;
};

}  // namespace

Result<OpenedOutbox> open_directory_outbox(FileSystem& file_system, RandomSource& random,
                                           const std::filesystem::path& directory,
                                           const LogOptions& options) {
  OutboxState state;
  Result<Log> log = Log::open(file_system, random, directory, kOutboxFormat, options,
                              std::bind_front(&OutboxState::replay_frame, &state));
  if (!log) {
    return log.error();
  }
  RecoveredOutbox recovered = state.export_connections();
  return OpenedOutbox{std::make_unique<DirectoryOutbox>(std::move(*log), std::move(state)),
                      std::move(recovered)};
}

Result<OutboxInspection> inspect_outbox(FileSystem& file_system,
                                        const std::filesystem::path& directory) {
  OutboxState state;
  const auto description = inspect_log(file_system, directory, kOutboxFormat,
                                       std::bind_front(&OutboxState::replay_frame, &state));
  if (!description) {
    return description.error();
  }
  return OutboxInspection{*description, state.export_connections()};
}

}  // namespace pullwire
