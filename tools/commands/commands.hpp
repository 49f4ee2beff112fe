// The subcommands.
#pragma once

#include "common/options.hpp"

namespace pullwire::tool {

std::unique_ptr<Command> create_cert_ca_command();
std::unique_ptr<Command> create_cert_request_command();
std::unique_ptr<Command> create_cert_issue_command();
std::unique_ptr<Command> create_cert_revoke_command();
std::unique_ptr<Command> create_send_command();
std::unique_ptr<Command> create_receive_command();
std::unique_ptr<Command> create_cluster_command();
std::unique_ptr<Command> create_reload_command();
std::unique_ptr<Command> create_bench_command();
std::unique_ptr<Command> create_top_command();
std::unique_ptr<Command> create_doctor_command();
std::unique_ptr<Command> create_inspect_command();
std::unique_ptr<Command> create_store_promote_command();
std::unique_ptr<Command> create_store_upgrade_command();
std::unique_ptr<Command> create_group_list_command();
std::unique_ptr<Command> create_group_add_command();
std::unique_ptr<Command> create_group_drain_command();
std::unique_ptr<Command> create_group_remove_command();
std::unique_ptr<Command> create_fleet_command();
std::unique_ptr<Command> create_ingress_install_command();
std::unique_ptr<Command> create_ingress_show_command();
std::unique_ptr<Command> create_ingress_remove_command();

}  // namespace pullwire::tool
