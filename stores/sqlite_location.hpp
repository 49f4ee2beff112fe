// Tells a SQLite store from a copy beside it. See journal/store-location.md.
#pragma once

#include <filesystem>

#include "sql_connection.hpp"

namespace pullwire::sqlite {

/// Fails with `store_mismatch` if the file at `path`, which `connection` has open, is a copy whose
/// original still has its path. Otherwise it records that file as the original.
Status claim_location(sql::Connection& connection, const std::filesystem::path& path);

}  // namespace pullwire::sqlite
