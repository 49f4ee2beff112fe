// SQLite: a forked child inherits no locked mutex.
#include <future>

#include "tests/store/consumer_fixture.hpp"
#include "tests/support/forked_child.hpp"

namespace pullwire {
namespace {

TEST(SqliteFork, WaitsForAThreadInSqlitesAllocator) {
  sqlite3_initialize();
  sqlite3_mutex* mutex = sqlite3_mutex_alloc(SQLITE_MUTEX_STATIC_MEM);
  const auto locked = std::make_shared<std::promise<void>>();
  // ThreadSanitizer would report a joinable thread as leaked by the child.
  std::thread([mutex, locked] {
    sqlite3_mutex_enter(mutex);
    locked->set_value();
    std::this_thread::sleep_for(100ms);
    sqlite3_mutex_leave(mutex);
  }).detach();
  locked->get_future().wait();
  EXPECT_TRUE(ForkedChild([mutex] { return sqlite3_mutex_try(mutex) == SQLITE_OK; }).join_child());
}

}  // namespace
}  // namespace pullwire
