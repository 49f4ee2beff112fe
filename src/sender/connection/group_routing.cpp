#include "sender/connection/group_routing.hpp"

#include <algorithm>

#include "wire/parameters.hpp"

namespace pullwire {
namespace {

/// An `end_sequence` follows its `membership`.
enum class RecordType : std::uint64_t {
  group_name = 1,
  membership = 2,
  end_sequence = 3,
  lane_count = 4,
  /// Its value has a `group_name`, routes and the next two.
  former_group = 5,
  last_stored_tag = 6,
  passed_tag = 7,
};

void add_routes(const std::vector<KeyRoute>& routes, ParameterWriter<RecordType>& writer) {
  for (const auto& [members, end_sequence] : routes) {
    writer.add_parameter(RecordType::membership, std::as_bytes(std::span(members)));
    writer.add_parameter(RecordType::end_sequence, end_sequence);
  }
}

/// Reads the parameters that a GroupRecord and a FormerGroup have in common.
void read_common_parameter(RecordType type, ByteReader& value, auto& record) {
  if (type == RecordType::group_name) {
    record.group_name = read_remaining_text(value, SIZE_MAX);
  } else if (type == RecordType::membership && value.get_remaining() != 0) {
    for (Membership& members = record.routes.emplace_back().members; value.get_remaining() != 0;) {
      members.push_back(value.read_fixed<std::uint64_t>());
    }
  } else if (type == RecordType::end_sequence && !record.routes.empty()) {
    record.routes.back().end_sequence = value.read_varint();
  }
}

FormerGroup read_former_group(ByteReader& reader) {
  FormerGroup former;
  read_parameters<RecordType>(reader, [&](RecordType type, ByteReader& value) {
    if (type == RecordType::last_stored_tag) {
      former.last_stored_tag = value.read_varint();
    } else if (type == RecordType::passed_tag) {
      former.passed_tag = value.read_varint();
    } else {
      read_common_parameter(type, value, former);
    }
  });
  return former;
}

/// The finalizer of SplitMix64.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31U);
}

}  // namespace

std::uint64_t compute_score(std::uint64_t member_hash, std::uint64_t sender_hash,
                            std::uint64_t key) {
  return mix_bits(mix_bits(sender_hash ^ key) + member_hash);
}

std::string make_lane_name(std::string_view group_name, std::uint32_t lane_index) {
  return std::string(group_name) + '/' + std::to_string(lane_index);
}

std::uint64_t hash_name(std::string_view name) {
  std::uint64_t hash = name.size();
  for (const char character : name) {
    hash = mix_bits(hash + static_cast<std::uint8_t>(character));
  }
  return hash;
}

std::size_t choose_member(const Membership& members, std::uint64_t sender_hash, std::uint64_t key) {
  const auto best = std::ranges::max_element(
      members, {}, [&](std::uint64_t member) { return compute_score(member, sender_hash, key); });
  return static_cast<std::size_t>(best - members.begin());
}

std::vector<std::size_t> rank_standbys(const Membership& members, std::uint64_t sender_hash,
                                       std::uint64_t primary_hash) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (members[index] != primary_hash) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, {}, [&](std::size_t index) {
    return compute_score(members[index], sender_hash, primary_hash);
  });
  return indexes;
}

std::uint64_t FormerGroup::get_end_sequence() const {
  std::uint64_t end_sequence = 0;
  for (const KeyRoute& route : routes) {
    end_sequence = std::max(end_sequence, route.end_sequence.value_or(0));
  }
  return end_sequence;
}

const FormerGroup* GroupRecord::find_former_group(std::string_view name) const {
  const auto found = std::ranges::find(former_groups, name, &FormerGroup::group_name);
  return found != former_groups.end() ? &*found : nullptr;
}

void close_routes(std::vector<KeyRoute>& routes, std::uint64_t next_sequence,
                  std::uint64_t completed_sequence) {
  for (KeyRoute& route : routes) {
    route.end_sequence = route.end_sequence.value_or(next_sequence);
  }
  std::erase_if(routes,
                [&](const KeyRoute& route) { return route.end_sequence <= completed_sequence; });
}

std::vector<std::byte> encode_group_record(const GroupRecord& record) {
  ParameterWriter<RecordType> writer;
  if (!record.group_name.empty()) {
    writer.add_parameter(RecordType::group_name, record.group_name);
  }
  add_routes(record.routes, writer);
  if (record.lane_count != 0) {
    writer.add_parameter(RecordType::lane_count, std::uint64_t{record.lane_count});
  }
  for (const FormerGroup& former : record.former_groups) {
    ParameterWriter<RecordType> value;
    value.add_parameter(RecordType::group_name, former.group_name);
    add_routes(former.routes, value);
    value.add_parameter(RecordType::last_stored_tag, former.last_stored_tag);
    value.add_parameter(RecordType::passed_tag, former.passed_tag);
    writer.add_parameter(RecordType::former_group, value.take_bytes());
  }
  return writer.take_bytes();
}

GroupRecord decode_group_record(std::span<const std::byte> bytes) {
  GroupRecord record;
  ByteReader reader(bytes);
  read_parameters<RecordType>(reader, [&](RecordType type, ByteReader& value) {
    if (type == RecordType::lane_count) {
      record.lane_count = static_cast<std::uint32_t>(value.read_varint(UINT32_MAX));
    } else if (type == RecordType::former_group) {
      record.former_groups.push_back(read_former_group(value));
    } else {
      read_common_parameter(type, value, record);
    }
  });
  return record;
}

}  // namespace pullwire
