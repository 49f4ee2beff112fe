#include "sqlite_location.hpp"

#include "sqlite_file.hpp"

namespace pullwire::sqlite {
namespace {

/// The row's key is above those of all other rows, as in PostgreSQL.
const sql::Blob& get_location_key() {
  static const sql::Blob key{"\xff\xfflocation"};
  return key;
}

/// A *location* is the result of `identify_file` in decimal, a space, and the path.
std::string get_location(const std::filesystem::path& path) {
  return std::to_string(identify_file(path.c_str())) + ' ' + path.string();
}

Status verify_location(const std::string& recorded, const std::filesystem::path& path) {
  const std::size_t id_size = recorded.find(' ') + 1;
  const std::filesystem::path recorded_path = recorded.substr(id_size);
  std::error_code error;
  if (!std::filesystem::exists(recorded_path, error) ||
      std::filesystem::equivalent(recorded_path, path, error)) {
    return {};
  }
  // A renamed file keeps its id. So does a snapshot of its volume, but then the original has it
  // too.
  if (get_location(path).starts_with(recorded.substr(0, id_size)) &&
      get_location(recorded_path) != recorded) {
    return {};
  }
  return Error{ErrorCode::store_mismatch,
               "the receipt store in " + path.string() + " is a copy of the one in " +
                   recorded_path.string() +
                   "; if it replaces that one, stop its receivers and move that file away"};
}

}  // namespace

Status claim_location(sql::Connection& connection, const std::filesystem::path& path) {
  const auto rows = connection.run_statement(
      {"SELECT value FROM pullwire_rows WHERE key = $1", {get_location_key()}});
  if (!rows) {
    return rows.error();
  }
  const std::string location = get_location(path);
  if (const auto* recorded =
          rows->empty() ? nullptr : std::get_if<sql::Blob>(&rows->front().at(0))) {
    const Status status = verify_location(recorded->bytes, path);
    if (!status || recorded->bytes == location) {
      return status;
    }
  }
  const auto written = connection.run_statements(
      std::vector<sql::Statement>{{"BEGIN IMMEDIATE"},
                                  {"INSERT OR REPLACE INTO pullwire_rows VALUES ($1, 1, $2)",
                                   {get_location_key(), sql::Blob{location}}},
                                  {"COMMIT"}},
      {});
  return written ? Status() : written.error();
}

}  // namespace pullwire::sqlite
