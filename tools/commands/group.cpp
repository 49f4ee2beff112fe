// `pullwire group list`, `add`, `drain` and `remove`
#include <fmt/format.h>

#include <thread>

#include "commands/commands.hpp"
#include "common/database.hpp"
#include "common/errors.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "pullwire/fleet.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kRow = "{:<16} {:<28} {:<8} {:>6} {:>11} {:>12}  {}";

const char* get_state_name(const MemberStatus& status) {
  if (status.member.weight != 0) {
    return "active";
  }
  return status.is_drained() ? "drained" : "draining";
}

std::string format_report_age(const MemberStatus& status) {
  return status.report_time
             ? format_age(std::chrono::system_clock::now() - *status.report_time) + " ago"
             : "never";
}

void print_members(const std::vector<MemberStatus>& statuses, const Output& output) {
  output.print_text(fmt::format(kRow, "GROUP", "MEMBER", "STATE", "WEIGHT", "CONNECTIONS",
                                "REPORTED", "ADDRESSES"));
  for (const MemberStatus& status : statuses) {
    const GroupMember& member = status.member;
    output.print_result({{"group", status.group_name},
                         {"name", member.name},
                         {"state", get_state_name(status)},
                         {"weight", member.weight},
                         {"addresses", member.addresses},
                         {"connections", status.connection_count},
                         {"report_time", convert_time(status.report_time)}},
                        fmt::format(kRow, status.group_name, member.name, get_state_name(status),
                                    member.weight, status.connection_count,
                                    format_report_age(status), fmt::join(member.addresses, ",")));
  }
}

class ListCommand final : public Command {
 public:
  ListCommand() {
    database_.add_options(options);
    options.add_value("group", "NAME", group_name_, std::identity(), "Show only this group");
  }

  int run(const Output& output) override {
    std::vector<MemberStatus> statuses = get_value(list_group_members(*database_.open_store()));
    std::erase_if(statuses, [this](const MemberStatus& status) {
      return group_name_.value_or(status.group_name) != status.group_name;
    });
    print_members(statuses, output);
    return 0;
  }

 private:
  DatabaseSettings database_;
  std::optional<std::string> group_name_;
};

/// Changes one member.
class EditCommand : public Command {
 public:
  EditCommand() {
    options
        .add_value("member", "NAME", member_name_, parse_name,
                   "The name in the member's certificate")
        .is_positional = true;
    database_.add_options(options);
    options.add_value("group", "NAME", group_name_, std::identity(),
                      "The senders' group name; not needed if the database has one group");
  }

  int run(const Output& output) final {
    if (member_name_.empty()) {
      throw UsageError("pass the name of the member");
    }
    store_ = database_.open_store();
    if (!group_name_) {
      group_name_ = find_only_group();
    }
    edit_member(*store_, *group_name_, member_name_, output);
    return 0;
  }

 protected:
  virtual void edit_member(ReceiptStore& store, const std::string& group_name,
                           const std::string& member_name, const Output& output) = 0;

  /// Returns the member as the store has it now.
  MemberStatus read_member() const {
    for (MemberStatus& status : get_value(list_group_members(*store_))) {
      if (status.group_name == group_name_ && status.member.name == member_name_) {
        return std::move(status);
      }
    }
    throw std::runtime_error(fmt::format("{} was removed from the group meanwhile", member_name_));
  }

 private:
  std::string find_only_group() const {
    std::set<std::string> names;
    for (const MemberStatus& status : get_value(list_group_members(*store_))) {
      names.insert(status.group_name);
    }
    if (names.size() != 1) {
      throw UsageError(names.empty() ? "the database has no group; pass --group"
                                     : fmt::format("the database has the groups {}; pass --group",
                                                   fmt::join(names, ", ")));
    }
    return *names.begin();
  }

  DatabaseSettings database_;
  std::optional<std::string> group_name_;
  std::string member_name_;
  std::shared_ptr<ReceiptStore> store_;
};

class AddCommand final : public EditCommand {
 public:
  AddCommand() {
    options.add_list("address", "HOST:PORT", member_.addresses, parse_address,
                     "Where the senders reach it; a listed member keeps its own without this");
    options.add_value("weight", "COUNT", member_.weight, parse_count,
                      "Its share of the lanes, up to 1000 (default 1)");
  }

 private:
  void edit_member(ReceiptStore& store, const std::string& group_name,
                   const std::string& member_name, const Output& output) override {
    member_.name = member_name;
    check_status(add_group_member(store, group_name, member_));
    print_members({read_member()}, output);
  }

  GroupMember member_;
};

class DrainCommand final : public EditCommand {
 public:
  DrainCommand() {
    options.add_value("wait", "DURATION", timeout_, parse_duration,
                      "Wait this long at most until it carries nothing, and fail otherwise");
  }

 private:
  void edit_member(ReceiptStore& store, const std::string& group_name,
                   const std::string& member_name, const Output& output) override {
    check_status(drain_group_member(store, group_name, member_name));
    const Instant deadline = make_deadline(timeout_.value_or(0s));
    MemberStatus status = read_member();
    for (; !status.is_drained() && read_clock() < deadline; status = read_member()) {
      std::this_thread::sleep_for(kPollInterval);
    }
    print_members({status}, output);
    if (timeout_ && !status.report_time) {
      throw std::runtime_error(fmt::format(
          "{} is not known to be drained: it has never reported; remove it if no gateway uses it",
          member_name));
    }
    if (timeout_ && !status.is_drained()) {
      throw std::runtime_error(fmt::format(
          "{} is not drained: it has weight {}, and reported {} connections {}", member_name,
          status.member.weight, status.connection_count, format_report_age(status)));
    }
  }

  std::optional<Duration> timeout_;
};

class RemoveCommand final : public EditCommand {
  void edit_member(ReceiptStore& store, const std::string& group_name,
                   const std::string& member_name, const Output& output) override {
    check_status(remove_group_member(store, group_name, member_name));
    output.print_result({{"event", "removed"}, {"group", group_name}, {"name", member_name}},
                        fmt::format("removed {} from group {}", member_name, group_name));
  }
};

}  // namespace

std::unique_ptr<Command> create_group_list_command() {
  return std::make_unique<ListCommand>();
}

std::unique_ptr<Command> create_group_add_command() {
  return std::make_unique<AddCommand>();
}

std::unique_ptr<Command> create_group_drain_command() {
  return std::make_unique<DrainCommand>();
}

std::unique_ptr<Command> create_group_remove_command() {
  return std::make_unique<RemoveCommand>();
}

}  // namespace pullwire::tool
