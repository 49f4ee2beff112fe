// Converts rows to the format of release 0.2.0.
#pragma once

#include "store/backends/row_map.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {

/// Returns `rows` with connection rows that end before their group names.
inline RowMap remove_group_names(RowMap rows) {
  for (auto& [key, stored] : rows) {
    if (key.starts_with(static_cast<char>(RowKind::connection))) {
      auto row = std::get<ConnectionRow>(*decode_row(key, {key, stored.version, stored.value}));
      row.group_name = {};
      row.checked_out_streams = {};
      row.creation_index = 0;
      stored.value = encode_row(key, stored.version, row).value;
      // These and `has_reported_behind` take one byte each before the checksum.
      stored.value.resize(stored.value.size() - 4 - sizeof(std::uint32_t));
      const std::uint32_t checksum = compute_checksum(key, stored.version, stored.value);
      stored.value.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
    }
  }
  return rows;
}

}  // namespace pullwire
