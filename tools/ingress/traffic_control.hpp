// One interface's qdiscs, classes and filters, through rtnetlink.
#pragma once

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace pullwire::tool {

struct Qdisc {
  std::string kind;
  /// 0 for a default qdisc, which the kernel creates again when its replacement is deleted.
  std::uint32_t handle = 0;
  std::uint32_t parent = 0;
  std::uint64_t sent_bytes = 0;
  std::uint32_t dropped_packets = 0;
  std::uint32_t queued_bytes = 0;
};

enum class FilterHook : std::uint8_t { ingress, egress };

struct Filter {
  std::uint32_t priority = 0;
  std::uint32_t handle = 0;
  /// These two are set for a BPF filter only.
  std::string program_name;
  std::uint32_t program_id = 0;
};

struct HtbClass {
  std::uint32_t id = 0;
  std::uint32_t parent = 0;
  /// Bytes per second.
  std::uint64_t rate = 0;
  std::uint64_t ceiling = 0;
  /// The lowest value is served first, and borrows first.
  std::uint32_t priority = 0;
};

/// A request that the kernel refuses throws std::system_error.
class TrafficControl {
 public:
  /// Throws UsageError if there is no such interface.
  explicit TrafficControl(std::string interface_name);

  const std::string& get_interface_name() const { return interface_name_; }
  /// Returns the offset of the IP header in a queued packet. Throws for an unsupported link type.
  std::uint32_t get_link_header_size() const;
  std::vector<Qdisc> list_qdiscs();
  /// Lists filters of the clsact qdisc. Each priority also has an entry whose handle is 0.
  std::vector<Filter> list_filters(FilterHook hook);

  void replace_root_with_htb(std::uint32_t handle, std::uint32_t default_class_id);
  void add_htb_class(const HtbClass& htb_class);
  void add_fifo(std::uint32_t class_id, std::uint32_t limit_bytes);
  void add_clsact();
  void add_egress_program(std::uint32_t priority, int program_descriptor, const char* name);
  void delete_qdisc(const Qdisc& qdisc);
  void delete_egress_program(const Filter& filter);

 private:
  class Request;
  void run_request(Request& request, const std::string& operation,
                   std::function<void(const nlmsghdr&, const tcmsg&)> handle_reply = {});

  std::string interface_name_;
  int interface_index_;
  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

}  // namespace pullwire::tool
