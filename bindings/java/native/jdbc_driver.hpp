// Forwards the callbacks of pullwire/sql_driver.h to JdbcDriver.java.
#pragma once

#include "jni_calls.hpp"
#include "structs.hpp"

namespace pullwire::java {

/// The result refers to `jdbc_driver` until the library calls its `release`.
pullwire_sql_driver make_sql_driver(Options& options, jobject jdbc_driver);

}  // namespace pullwire::java
