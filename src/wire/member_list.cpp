#include "wire/member_list.hpp"

#include "wire/parameters.hpp"

namespace pullwire {
namespace {

enum class ListType : std::uint64_t { version = 1, member = 2 };
enum class MemberType : std::uint64_t { name = 1, weight = 2, address = 3 };

bool is_printable(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return character > ' ' && character <= '~';
  });
}

GroupMember read_member(ByteReader& reader) {
  GroupMember member{.weight = 0};
  read_parameters<MemberType>(reader, [&](MemberType type, ByteReader& value) {
    switch (type) {
      case MemberType::name:
        member.name = read_remaining_text(value, kMaxMemberTextSize);
        break;
      case MemberType::weight:
        member.weight = static_cast<std::uint32_t>(value.read_varint(kMaxMemberWeight));
        break;
      case MemberType::address:
        member.addresses.push_back(read_remaining_text(value, kMaxMemberTextSize));
        break;
    }
  });
  if (!is_printable(member.name) || member.addresses.empty() ||
      member.addresses.size() > kMaxMemberAddressCount ||
      !std::ranges::all_of(member.addresses, is_printable)) {
    reader.mark_invalid();
  }
  return member;
}

}  // namespace

std::vector<std::byte> encode_member_list(const MemberList& list) {
  ParameterWriter<ListType> writer;
  writer.add_parameter(ListType::version, list.version);
  for (const GroupMember& member : list.members) {
    ParameterWriter<MemberType> fields;
    fields.add_parameter(MemberType::name, member.name);
    fields.add_parameter(MemberType::weight, member.weight);
    for (const std::string& address : member.addresses) {
      fields.add_parameter(MemberType::address, address);
    }
    writer.add_parameter(ListType::member, fields.take_bytes());
  }
  return writer.take_bytes();
}

Result<MemberList> decode_member_list(std::span<const std::byte> bytes) {
  const Error error{ErrorCode::protocol, "the member list is malformed"};
  if (bytes.size() > kMaxMemberListSize) {
    return error;
  }
  ByteReader reader(bytes);
  MemberList list;
  read_parameters<ListType>(reader, [&](ListType type, ByteReader& value) {
    if (type == ListType::version) {
      list.version = value.read_varint();
    } else if (type == ListType::member) {
      list.members.push_back(read_member(value));
    }
  });
  // The input may omit parameters that the encoder writes, and a sender stores what it decodes.
  if (!reader.is_valid() || list.members.size() > kMaxListedMemberCount ||
      std::ranges::adjacent_find(list.members, std::greater_equal(), &GroupMember::name) !=
          list.members.end() ||
      encode_member_list(list).size() > kMaxMemberListSize) {
    return error;
  }
  return list;
}

std::uint64_t compute_digest(const MemberList& list) {
  // FNV-1a.
  std::uint64_t digest = 0xcbf29ce484222325U;
  for (const std::byte byte : encode_member_list(list)) {
    digest = (digest ^ static_cast<std::uint64_t>(byte)) * 0x100000001b3U;
  }
  return digest;
}

}  // namespace pullwire
