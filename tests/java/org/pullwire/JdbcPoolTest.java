package org.pullwire;

import com.zaxxer.hikari.HikariDataSource;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;

/** The consumer's tests behind HikariCP, whose connections start without auto-commit. */
class JdbcPoolTest extends JdbcConsumerTest {
  @Override
  DataSource openDataSource() {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(URL + "&reWriteBatchedInserts=true");
    pool.setAutoCommit(false);
    return pool;
  }

  @Override
  @AfterEach
  void closeEndpoints() {
    super.closeEndpoints();
    ((HikariDataSource) dataSource).close();
  }
}
