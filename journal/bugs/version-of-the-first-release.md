# The library had the version number of the incompatible first release

**Found by** an independent reader (a model) of the documents, and an independent tester (a model) of upgrades.

**Symptom.** `--version`, the package and the wheel said 0.1.0. `cmake --install` replaced `libpullwire.so.0.1.0` by a
library with another ABI, so programs of the first release crashed.

**Cause.** Only the soname had been raised.

**Fix.** The version is 0.2.0. `find_package(pullwire 0.1)`, which the documents showed, still finds it.

**Test.** `.ci/test-packages.sh` compares the library's file name with its soname.
