#!/bin/sh
# Usage: with-build COMMAND...
# Runs a Go command with this checkout's module and libraries, and with Debian's Go packages.
set -eu
export GO111MODULE=off GOPATH="@go_directory@:/usr/share/gocode" GOCACHE="@go_directory@/cache"
export PKG_CONFIG_PATH="@go_directory@" STATICCHECK_CACHE="@go_directory@/staticcheck"
# Go's cache does not notice a change in a header outside the module.
checksum=$(cat "@PROJECT_SOURCE_DIR@"/include/pullwire/c/*.h \
  "@PROJECT_SOURCE_DIR@"/stores/include/pullwire/*.h | cksum)
export CGO_CPPFLAGS="-DPULLWIRE_HEADER_CHECKSUM=${checksum%% *}"
exec "$@"
