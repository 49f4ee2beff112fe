# Wraps the presets of CMakePresets.json. Each target first installs the packages that it lacks.

# release, asan (with UBSan) or tsan.
PRESET ?= release
FUZZ_SECONDS ?= 20
JOBS ?= $(shell nproc)
# The commit that lint-changed compares the working tree with.
BASE ?= HEAD

list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard -- $(1)))
CPP_SOURCES = $(call list_files,'*.cpp' '*.c')
CPP_FILES = $(CPP_SOURCES) $(call list_files,'*.hpp' '*.h')
PYTHON_FILES = $(call list_files,'*.py' '*.pyi')
JAVA_FILES = $(filter-out %/module-info.java,$(call list_files,'*.java'))
JAVA_LIBRARIES = junit-jupiter-api junit-jupiter-params postgresql HikariCP
JAVA_CLASS_PATH = $(shell printf '/usr/share/java/%s.jar:' $(JAVA_LIBRARIES))build
GO_FILES = $(call list_files,'*.go')
GO_PACKAGES = pullwire $(addprefix ./,$(filter-out bindings/%,$(sort $(dir $(GO_FILES)))))
TIDY_SOURCES = $(CPP_SOURCES)
# Only cgo can compile these.
CGO_SOURCES = bindings/go/%
SHELL_FILES = .ci/run $(call list_files,'*.sh')

TEST_REPORT = $(CURDIR)/build/$(PRESET)/test-report.xml
# Runs CTest with the options $(1), and prints the end of each failed test's output last.
run_tests = rm -f $(TEST_REPORT); \
  ctest --preset $(PRESET) --parallel $(JOBS) --no-tests=error $(1) \
    --output-junit $(TEST_REPORT) --test-output-truncation head || \
  { status=$$?; [ ! -e $(TEST_REPORT) ] || scripts/print_test_failures.py $(TEST_REPORT); \
    exit $$status; }

.PHONY: build test test-fast demo fuzz lint lint-changed format package package-arm64 clean configure
.NOTPARALLEL:

build: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS)

test: install-test-packages build
	$(call run_tests)

test-fast: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target fast_tests
	$(call run_tests,--label-regex fast)

demo: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target pullwire-lab
	build/$(PRESET)/bin/pullwire-lab run scenarios/peak.toml --scale-to-cores --output output/demo

fuzz: install-fuzz-packages
	$(MAKE) build PRESET=fuzz
	fuzz/run.sh $(FUZZ_SECONDS)

lint: install-lint-packages configure
	@echo clang-format; clang-format --dry-run --Werror $(CPP_FILES)
	@echo black; black --quiet --check --diff --line-length 100 $(PYTHON_FILES)
	@echo flake8; flake8 --max-line-length 100 --extend-ignore E203 $(PYTHON_FILES)
	@echo mypy; mypy --strict $(filter-out tests/%,$(PYTHON_FILES))
	@echo checkstyle; checkstyle -c bindings/java/checkstyle.xml $(JAVA_FILES)
	@echo javac; javac -Xlint:all -Werror -cp $(JAVA_CLASS_PATH) -d build/java-lint $(JAVA_FILES)
	@echo gofmt; ! gofmt -d $(GO_FILES) 2>&1 | grep ''
	@echo go vet; build/$(PRESET)/go/with-build go vet $(GO_PACKAGES)
	@echo staticcheck; build/$(PRESET)/go/with-build go-staticcheck $(GO_PACKAGES)
	@echo shellcheck; shellcheck $(SHELL_FILES)
	@echo links; scripts/check_links.py $(call list_files,'*.md')
	@echo clang-tidy; echo $(filter-out $(CGO_SOURCES),$(TIDY_SOURCES)) | \
	  xargs --no-run-if-empty --max-procs $(JOBS) --max-args 1 clang-tidy-19 --quiet \
	  -p build/$(PRESET) --extra-arg=-fno-caret-diagnostics

lint-changed: build
	sources=$$(scripts/list_changed_sources.py build/$(PRESET) $(BASE)) && \
	  $(MAKE) --assume-old=configure lint TIDY_SOURCES="$$sources"

format: install-lint-packages
	@clang-format -i $(CPP_FILES)
	@black --quiet --line-length 100 $(PYTHON_FILES)
	@gofmt -w $(GO_FILES)

package: install-deb-packages configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) \
	  --target pullwire_installables pullwire_java pullwire_python
	rm -rf dist/*pullwire* bindings/python/build
	cpack --config build/$(PRESET)/CPackConfig.cmake -B dist
	cmake --install build/$(PRESET) --component java --prefix $(CURDIR)/dist
	strip -o build/$(PRESET)/wheel-extension.so build/$(PRESET)/python/pullwire/_native*.so
	PULLWIRE_EXTENSION=$(CURDIR)/build/$(PRESET)/wheel-extension.so /usr/bin/python3 \
	  -m pip wheel --quiet --no-build-isolation --no-index --wheel-dir dist ./bindings/python

package-arm64: install-arm64-packages
	scripts/create-sysroot.sh
	$(MAKE) build PRESET=arm64
	rm -rf dist/arm64
	cpack --config build/arm64/CPackConfig.cmake -B dist/arm64

clean:
	rm -rf build dist

configure:
	@scripts/install-packages.sh
	cmake --preset $(PRESET)

install-%-packages:
	@scripts/install-packages.sh $*
