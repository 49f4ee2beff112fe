// `pullwire outbox reset-generation`
#include <fmt/format.h>

#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "crypto/system_random.hpp"
#include "sender/rollback/attach_history.hpp"
#include "store/outbox/directory_outbox.hpp"

namespace pullwire::tool {
namespace {

class ResetGenerationCommand final : public Command {
 public:
  ResetGenerationCommand() {
    options.add_path("directory", directory_, "The outbox of a gateway that is stopped")
        .is_positional = true;
  }

  int run(const Output& output) override {
    // Opening a directory that has no outbox would create one.
    if (!is_directory(directory_)) {
      throw UsageError(fmt::format("\"{}\" is not a directory", directory_.native()));
    }
    get_value(inspect_outbox(get_posix_file_system(), directory_));
    SystemRandom random;
    const OpenedOutbox outbox = get_value(
        open_directory_outbox(get_posix_file_system(), random, directory_, {}, kMaxSegmentCharge,
                              choose_retention_limits(kNoTimeout, UINT64_MAX)));
    std::vector<OutboxRecord> records;
    for (const auto& [name, connection] : outbox.recovered.connections) {
      if (AttachHistory::read_generation(connection.attach_state).value != 0) {
        records.push_back(
            {name, StoredAttachState{AttachHistory::reset_generation(connection.attach_state)}});
      }
    }
    check_status(outbox.store->commit_records(records));
    output.print_result({{"event", "reset"}, {"connections", records.size()}},
                        fmt::format("reset the generation of {} connections", records.size()));
    return 0;
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace

std::unique_ptr<Command> create_outbox_reset_generation_command() {
  return std::make_unique<ResetGenerationCommand>();
}

}  // namespace pullwire::tool
