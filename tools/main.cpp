// The `pullwire` command: parses the arguments and runs one subcommand.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "commands/commands.hpp"
#include "common/configuration.hpp"
#include "common/errors.hpp"
#include "pullwire/pullwire.h"
#include "wire/packet_header.hpp"

namespace pullwire::tool {
namespace {

std::vector<CommandEntry> list_commands() {
  return {
      {"cert ca", "Create a certificate authority", create_cert_ca_command},
      {"cert request", "Create a key and a certificate request", create_cert_request_command},
      {"cert issue", "Issue keys and certificates for endpoint names", create_cert_issue_command},
      {"cert revoke", "Add certificates to the revocation list", create_cert_revoke_command},
      {"send", "Send files, directories or standard input", create_send_command, {"send"}},
      {"receive", "Receive into a directory or a program", create_receive_command, {"receive"}},
      {"cluster", "Run a group of aggregators and PostgreSQL on this host, for development",
       create_cluster_command},
      {"reload", "Reload a running send or receive, and wait for the result",
       create_reload_command},
      {"bench", "Measure throughput and latency", create_bench_command, {"bench"}},
      {"top", "Show each peer and path, live", create_top_command, {"top", "receive", "send"}},
      {"doctor",
       "Check this host, its certificates and its paths",
       create_doctor_command,
       {"doctor", "send", "receive"}},
      {"inspect", "Show or export an outbox, a receipt directory or an audit log",
       create_inspect_command},
      {"store promote", "Let a copy of a PostgreSQL store replace its original",
       create_store_promote_command},
      {"store upgrade", "Create or upgrade the tables of a PostgreSQL store",
       create_store_upgrade_command},
      {"group list", "List the members of the groups in a database", create_group_list_command},
      {"group add", "Add a member, or set its addresses and weight", create_group_add_command},
      {"group drain", "Move a member's lanes to the other members", create_group_drain_command},
      {"group remove", "Remove a member from its group's list", create_group_remove_command},
      {"fleet", "List the gateways of a database, the furthest behind first", create_fleet_command},
      {"ingress install", "Install the rule on an interface", create_ingress_install_command},
      {"ingress show", "Show the rule and its counters", create_ingress_show_command},
      {"ingress remove", "Remove the rule", create_ingress_remove_command}};
}

bool is_positional_list(const Option& option) {
  return option.is_positional && option.kind == OptionKind::list;
}

std::string format_name(const Option& option) {
  std::string name = option.is_positional ? option.key : "--" + option.key;
  std::ranges::replace(name, '_', '-');
  return name;
}

void apply_values(Option& option, const std::vector<std::string>& values) {
  option.is_set = !values.empty();
  option.values = values;
  try {
    std::ranges::for_each(values, option.apply_value);
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("{}: {}", format_name(option), error.what()));
  }
}

void declare_option(CLI::App& parser, Option& option) {
  if (is_positional_list(option)) {
    // CLI11 would split a positional value such as "[a,b]", which is a valid file name.
    parser.allow_extras()->footer(
        fmt::format("Arguments:\n  {}...  {}", option.value_name, option.help));
  } else if (option.kind == OptionKind::flag) {
    parser.add_flag_function(
        format_name(option),
        [&option](std::int64_t count) { apply_values(option, {count > 0 ? "true" : "false"}); },
        option.help);
  } else {
    const CLI::callback_t callback = [&option](const std::vector<std::string>& values) {
      apply_values(option, values);
      return true;
    };
    parser.add_option(format_name(option), callback, option.help)
        ->type_name(option.value_name)
        ->multi_option_policy(option.kind == OptionKind::list ? CLI::MultiOptionPolicy::TakeAll
                                                              : CLI::MultiOptionPolicy::Throw);
  }
}

/// `values` are what `parser` left, and `literals` the arguments after "--".
void apply_positionals(Command& command, std::vector<std::string> values,
                       std::span<char*> literals) {
  for (const std::string& value : values) {
    if (value.size() > 1 && value.starts_with('-')) {
      throw UsageError(fmt::format("unknown option {}; see --help", value));
    }
  }
  values.insert(values.end(), literals.begin(), literals.end());
  auto& options = command.options.get_options();
  if (const auto option = std::ranges::find_if(options, is_positional_list);
      option != options.end()) {
    apply_values(*option, values);
  } else if (!values.empty()) {
    throw UsageError(fmt::format("unexpected argument {}", values.front()));
  }
}

/// The process ends with `status`; the help or the error has been printed.
struct EarlyExit {
  int status;
};

std::unique_ptr<Command> parse_arguments(std::span<char*> arguments, OutputOptions& output_options,
                                         ConfigurationFile& configuration,
                                         std::string_view ignored_table = {}) {
  CLI::App root("Moves messages over several paths, confirmed once the receiver has taken them.",
                "pullwire");
  root.set_version_flag("--version", fmt::format("pullwire {} (wire version {})",
                                                 pullwire_version(), kProtocolVersion));
  root.require_subcommand(1);
  root.add_subcommand("cert", "Create, issue and revoke certificates")->require_subcommand(1);
  root.add_subcommand("store", "Manage a receipt store")->require_subcommand(1);
  root.add_subcommand("group", "Manage the member lists of groups")->require_subcommand(1);
  root.add_subcommand("ingress", "Manage the ingress rule of a Linux router")
      ->require_subcommand(1);

  const std::vector<CommandEntry> entries = list_commands();
  std::vector<std::pair<CLI::App*, std::unique_ptr<Command>>> commands;
  std::string configuration_path;
  for (const CommandEntry& entry : entries) {
    const std::size_t space_index = entry.name.find(' ');
    CLI::App& parent = space_index == std::string::npos
                           ? root
                           : *root.get_subcommand(entry.name.substr(0, space_index));
    CLI::App* parser = parent.add_subcommand(entry.name.substr(space_index + 1), entry.description);
    if (!entry.table_names.empty()) {
      parser->add_option("-c,--config", configuration_path, "TOML file; arguments override it")
          ->type_name("PATH");
    }
    parser->add_flag("--json", output_options.is_json, "Print one JSON object per line");
    parser->add_flag("-v,--verbose", output_options.is_verbose, "Log connections too");
    commands.emplace_back(parser, entry.create_command());
    for (Option& option : commands.back().second->options.get_options()) {
      declare_option(*parser, option);
    }
  }
  const auto separator = std::ranges::find(arguments, std::string_view("--"));
  try {
    root.parse(static_cast<int>(separator - arguments.begin()), arguments.data());
  } catch (const CLI::ParseError& error) {
    throw EarlyExit{root.exit(error) == 0 ? 0 : kExitUsage};
  }
  const auto selected =
      std::ranges::find_if(commands, [](const auto& command) { return command.first->parsed(); });
  apply_positionals(*selected->second, selected->first->remaining(),
                    {std::ranges::next(separator, 1, arguments.end()), arguments.end()});
  if (!configuration_path.empty()) {
    configuration.path = configuration_path;
    CommandEntry entry = entries[selected - commands.begin()];
    std::erase(entry.table_names, ignored_table);
    apply_configuration(configuration, entries, entry, *selected->second);
  }
  return std::move(selected->second);
}

int run_arguments(std::span<char*> arguments, Output& output) {
  try {
    reserve_standard_descriptors();
    ConfigurationFile configuration;
    const auto command = parse_arguments(arguments, output.options, configuration);
    command->parse_again = [&] {
      OutputOptions unchanged;
      return parse_arguments(arguments, unchanged, configuration);
    };
    command->parse_without_table = [&](std::string_view table_name) {
      OutputOptions unchanged;
      return parse_arguments(arguments, unchanged, configuration, table_name);
    };
    return command->run(output);
  } catch (const EarlyExit& exit) {
    return exit.status;
  } catch (const UsageError& error) {
    output.print_diagnostic(LogLevel::error, error.what());
    return kExitUsage;
  } catch (const std::exception& error) {
    output.print_diagnostic(LogLevel::error, error.what());
    return kExitFailure;
  }
}

}  // namespace
}  // namespace pullwire::tool

int main(int argument_count, char** arguments) {
  namespace tool = pullwire::tool;
  tool::Output output;
  const int status = tool::run_arguments({arguments, arguments + argument_count}, output);
  if (tool::Output::flush_streams()) {
    return status;
  }
  output.print_diagnostic(pullwire::LogLevel::error, "a write to standard output failed");
  tool::Output::flush_streams();
  return std::max(status, tool::kExitFailure);
}
