/** A message transport that confirms each message once the receiving application has taken it. */
module org.pullwire {
  requires transitive java.sql;

  exports org.pullwire;
}
