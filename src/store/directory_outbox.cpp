#include "store/directory_outbox.hpp"

#include <fmt/core.h>

#include <algorithm>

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
  OutboxIdentity identity{log->get_id(), state.get_names()};
  return OpenedOutbox{std::make_unique<DirectoryOutbox>(std::move(*log), std::move(state)),
                      std::move(recovered), std::move(identity)};
}

Status bind_outbox_names(OpenedOutbox& outbox, const OutboxNames& names) {
  OutboxNames bound = outbox.identity.names;
  if (bound.sender_name.empty() && outbox.recovered.empty()) {
    bound.sender_name = names.sender_name;
  }
  if (!bound.sender_name.empty() && bound.sender_name != names.sender_name) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("the outbox belongs to the sender '{}', but credentials has the name "
                             "'{}'; give each sender its own outbox directory",
                             bound.sender_name, names.sender_name)};
  }
  if (!names.outbox_name.empty() && names.outbox_name != bound.outbox_name) {
    if (!bound.outbox_name.empty()) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("the outbox name is '{}'; expected its stored name '{}'",
                               names.outbox_name, bound.outbox_name)};
    }
    // The name selects the ownership under which a receiver may hold these messages.
    if (std::ranges::any_of(outbox.recovered, [](const auto& entry) {
          return !entry.second.pending_messages.empty();
        })) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("the outbox name is '{}', but the outbox has pending messages and "
                               "no name; let them drain before naming it",
                               names.outbox_name)};
    }
    bound.outbox_name = names.outbox_name;
  }
  if (bound == outbox.identity.names) {
    return {};
  }
  outbox.identity.names = bound;
  const OutboxRecord record{.change = std::move(bound)};
  return outbox.store->commit_records({&record, 1});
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
