#include "sqlite_location.hpp"

#include <sqlite3.h>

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

/// Returns false only if the file at `path` is known to lack the store that `connection` has.
bool may_have_same_store(sql::Connection& connection, const std::filesystem::path& path) {
  const auto rows = connection.run_statement({"SELECT hex(store_id) FROM pullwire_store"});
  if (!rows || rows->empty()) {
    return true;
  }
  // An immutable file is neither locked nor written, and its WAL is ignored. The first open of a
  // store moves its id out of the WAL.
  std::string uri = "file:";
  for (const char character : path.string()) {
    uri += character == '%'   ? "%25"
           : character == '?' ? "%3f"
           : character == '#' ? "%23"
                              : std::string(1, character);
  }
  sqlite3* handle = nullptr;
  const int open_code = sqlite3_open_v2((uri + "?immutable=1").c_str(), &handle,
                                        SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, nullptr);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close_v2)> database(handle, sqlite3_close_v2);
  if (open_code != SQLITE_OK) {
    return true;
  }
  const std::string query = "SELECT 1 FROM pullwire_store WHERE hex(store_id) = '" +
                            std::get<std::string>(rows->front().at(0)) + "'";
  const auto abort_at_row = [](void*, int, char**, char**) { return 1; };
  const int code = sqlite3_exec(handle, query.c_str(), abort_at_row, nullptr, nullptr);
  // SQLITE_ERROR means that the table is missing. A restore may have written it to the WAL.
  return code != SQLITE_OK &&
         (code != SQLITE_ERROR || identify_file((path.string() + "-wal").c_str()) != 0);
}

Status verify_location(sql::Connection& connection, const std::string& recorded,
                       const std::filesystem::path& path) {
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
  if (!may_have_same_store(connection, recorded_path)) {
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
    const Status status = verify_location(connection, recorded->bytes, path);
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
