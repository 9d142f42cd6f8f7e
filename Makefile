# Entry points for building, testing and trying quorumfs on Debian 12.
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# Each cluster test runs up to 18 node processes.
CLUSTER_TEST_JOBS := $(shell echo $$(( ($(CORE_COUNT) + 3) / 4 )))
# It runs alone, because it would make other tests miss their deadlines.
OVERLOAD_TEST := tests/checker/test_overload_run.py
CPP_FILES = $(shell find src include python tests -name '*.cpp' -o -name '*.h')
# The first argument is a preset. The JUnit file has the duration of each test.
RUN_CTEST = ctest --test-dir build/$(1)/tests --parallel $(CORE_COUNT) --output-on-failure \
	--no-tests=error --output-junit ../ctest.xml

.PHONY: build run check test test-asan test-tsan lint format package install-packages install-test-packages clean

build: install-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --target quorumfs

run: build
	tools/run_demo.sh build/release/quorumfs

check: build install-test-packages
	cmake --build build/release
	$(call RUN_CTEST,release) --timeout 900

test: check
	$(PYTHON) -m pytest $(OVERLOAD_TEST) --dist no
	$(PYTHON) -m pytest tests --ignore $(OVERLOAD_TEST) --numprocesses $(CLUSTER_TEST_JOBS) \
		--junitxml build/release/pytest.xml

test-asan: TEST_LAYERS := unit simulation
# A simulation has one thread, so it cannot have a data race.
test-tsan: TEST_LAYERS := unit
test-tsan: export TSAN_OPTIONS := suppressions=$(CURDIR)/tests/tsan_suppressions.txt
test-asan test-tsan: export QUORUMFS_SEED_COUNT ?= 1
test-asan test-tsan: test-%: install-packages install-test-packages
	cmake --preset $* --log-level=WARNING
	cmake --build build/$* --target $(TEST_LAYERS:=_tests)
	$(call RUN_CTEST,$*) --timeout 7200 --label-regex "$$(echo $(TEST_LAYERS) | tr ' ' '|')"

lint: build install-test-packages
	clang-format-19 --dry-run --Werror $(CPP_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy --strict $$(find python tools tests/checker/history_checker -name '*.py' -o -name '*.pyi')
	$(PYTHON) tools/run_clang_tidy.py build/release src python tests

format:
	clang-format-19 -i $(CPP_FILES)

package: build
	cmake --build build/release --target package

install-packages:
	@tools/install_packages.sh tools/packages.txt

install-test-packages:
	@tools/install_packages.sh tools/test_packages.txt

clean:
	rm -rf build
