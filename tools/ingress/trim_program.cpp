#include "ingress/trim_program.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "common/errors.hpp"

namespace pullwire::tool {
namespace {

constexpr std::uint32_t kStateKey = 0;
constexpr const char* kStateMapName = "state_map";
constexpr const char* kDestinationMapName = "destination_map";

void read_object_info(const UniqueDescriptor& object, auto& info) {
  std::uint32_t size = sizeof info;
  check_call(bpf_obj_get_info_by_fd(object.get(), &info, &size), "query a BPF object");
}

std::vector<Address> read_destinations(const UniqueDescriptor& map) {
  std::vector<Address> destinations;
  rule_destination key{};
  while (bpf_map_get_next_key(map.get(), destinations.empty() ? nullptr : &key, &key) == 0) {
    Address& destination = destinations.emplace_back(Address{.port = ntohs(key.port)});
    std::memcpy(destination.ip.data(), key.address, sizeof key.address);
  }
  std::ranges::sort(destinations);
  return destinations;
}

}  // namespace

UniqueDescriptor load_trim_program(const TrimProgramMaps& maps) {
  const std::unique_ptr<bpf_object, void (*)(bpf_object*)> object(
      bpf_object__open_mem(get_trim_object().data(), get_trim_object().size(), nullptr),
      bpf_object__close);
  check_call(object ? bpf_object__load(object.get()) : -1, "load the BPF program");
  const auto update_map = [&](const char* name, const auto& key, const auto& value) {
    const int map = bpf_object__find_map_fd_by_name(object.get(), name);
    check_call(bpf_map_update_elem(map, &key, &value, BPF_ANY), "write the BPF map", name);
  };
  update_map(kStateMapName, kStateKey, maps.state);
  for (const Address& destination : maps.destinations) {
    rule_destination key{.port = htons(destination.port)};
    std::memcpy(key.address, destination.ip.data(), sizeof key.address);
    update_map(kDestinationMapName, key, std::uint8_t{1});
  }
  const int program = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  return UniqueDescriptor(check_call(fcntl(program, F_DUPFD_CLOEXEC, 0), "duplicate a descriptor"));
}

TrimProgramMaps read_trim_program_maps(std::uint32_t program_id) {
  const UniqueDescriptor program(
      check_call(bpf_prog_get_fd_by_id(program_id), "open the BPF program"));
  std::vector<std::uint32_t> map_ids(8);
  bpf_prog_info program_info{};
  program_info.nr_map_ids = map_ids.size();
  program_info.map_ids = reinterpret_cast<std::uintptr_t>(map_ids.data());
  read_object_info(program, program_info);
  std::erase(map_ids, 0);

  TrimProgramMaps maps;
  for (const std::uint32_t map_id : map_ids) {
    const UniqueDescriptor map(check_call(bpf_map_get_fd_by_id(map_id), "open a BPF map"));
    bpf_map_info info{};
    read_object_info(map, info);
    // The maps of another release may have another layout. Its rule can still be removed.
    const std::string_view name = info.name;
    if (name == kStateMapName && info.value_size == sizeof maps.state) {
      check_call(bpf_map_lookup_elem_flags(map.get(), &kStateKey, &maps.state, BPF_F_LOCK),
                 "read the BPF map", name);
    } else if (name == kDestinationMapName && info.key_size == sizeof(rule_destination)) {
      maps.destinations = read_destinations(map);
    }
  }
  return maps;
}

}  // namespace pullwire::tool
