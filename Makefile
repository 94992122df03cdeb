# Entry points for users and CI. docs/development.md describes the targets and variables.
SHELL := bash
.SHELLFLAGS := -eu -o pipefail -c

PRESET ?= release
JOBS ?= $(shell scripts/get_job_count.sh)
# End-to-end tests mostly wait, so a small machine runs one for each job.
TEST_JOBS ?= $(shell echo $$(($(JOBS) < 8 ? $(JOBS) : $(JOBS) / 3 + 6)))
PYTEST_OPTIONS ?=
FUZZ_SECONDS ?= 5
FUZZ_SEED ?= 1

BUILD_DIRECTORY := build/$(PRESET)
PROGRAM := $(BUILD_DIRECTORY)/bin/exactsplit
LIST_FILES := git ls-files --cached --others --exclude-standard

export CONDA_PREFIX := $(or $(realpath .env),$(CURDIR)/.env)
export PATH := $(CONDA_PREFIX)/bin:$(PATH)
export EXACTSPLIT_PROGRAM := $(CURDIR)/$(PROGRAM)
# Without this, ccache skips every file that uses a precompiled header.
export CCACHE_SLOPPINESS := pch_defines,time_macros
export AWS_EC2_METADATA_DISABLED := true
export MINIO_UPDATE := off
export MINIO_CALLHOME_ENABLE := off
export MINIO_BROWSER := off
# The packaged protobuf does not annotate its containers.
export ASAN_OPTIONS ?= detect_container_overflow=0
export UBSAN_OPTIONS ?= print_stacktrace=1
export TSAN_OPTIONS ?= halt_on_error=1 suppressions='$(CURDIR)/.ci/tsan_suppressions.txt'
ifneq ($(PRESET),release)
# The sanitizers do not intercept Arrow's own allocator.
export ARROW_DEFAULT_MEMORY_POOL := system
endif

.PHONY: build environment iceberg-environment browser configure generate build-all test test-quick test-unit test-end-to-end \
	test-earlier-release build-fuzzers fuzz lint lint-format lint-python lint-type-names lint-layers lint-cpp demo dist wheel image clean
.NOTPARALLEL:

build: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) exactsplit

environment:
	@scripts/create_environment.sh environment.yml .env

iceberg-environment:
	@scripts/create_environment.sh environment-iceberg.yml .env-iceberg

browser:
	@scripts/install_browser.sh >/dev/null

configure: environment
	cmake --preset $(PRESET) --log-level=WARNING

generate: configure
	ninja -C $(BUILD_DIRECTORY) exactsplit_proto precompiled_headers

build-all: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) -k 0

test: test-unit test-end-to-end

# For the inner loop: omits the fault tests on real processes, and the simulations of 1,000 workers.
test-quick: build-all browser
	ctest --preset $(PRESET) --parallel $(JOBS) --exclude-regex thousand_workers
	pytest --numprocesses $(TEST_JOBS) --dist worksteal $(PYTEST_OPTIONS) tests/integration

test-unit: build-all
	ctest --preset $(PRESET) --parallel $(JOBS)

# The slow tests are adjacent.
test-end-to-end: build browser iceberg-environment
	scripts/check_sanitizer_reports.sh $(BUILD_DIRECTORY)/sanitizer_reports \
	  pytest --numprocesses $(TEST_JOBS) --dist worksteal $(PYTEST_OPTIONS) tests/integration tests/fault
	scripts/check_sanitizer_reports.sh $(BUILD_DIRECTORY)/sanitizer_reports \
	  .env-iceberg/bin/python -m pytest --numprocesses $(TEST_JOBS) --dist loadgroup $(PYTEST_OPTIONS) \
	  tests/engines tests/iceberg tests/kubernetes

test-earlier-release: build
	pytest $(PYTEST_OPTIONS) tests/earlier_release

build-fuzzers:
	$(MAKE) build-all PRESET=asan

fuzz: build-fuzzers
	python scripts/write_fuzz_corpus.py build/asan/corpus
	basename -s .cc tests/fuzz/*_fuzzer.cc | xargs -P $(JOBS) -I {} sh -c 'mkdir -p build/asan/corpus/{} && \
	  build/asan/bin/{} -max_total_time=$(FUZZ_SECONDS) -seed=$(FUZZ_SEED) -verbosity=0 -print_funcs=0 -artifact_prefix=build/asan/{}- build/asan/corpus/{}'

lint: lint-format lint-python lint-type-names lint-layers lint-cpp

lint-format: environment
	$(LIST_FILES) '*.cc' '*.h' | xargs clang-format --dry-run --Werror
	ruff format --check

lint-python: environment
	ruff check
	$(LIST_FILES) '*.py' ':!tests' | xargs mypy

# The second command repeats the one check that ignores included files.
lint-cpp:
	$(MAKE) generate PRESET=lint
	run-clang-tidy -quiet -hide-progress -j $(JOBS) -p build/lint '(?<!\.pb)\.cc$$' '/Unity/'
	$(LIST_FILES) 'src/*.cc' | xargs grep -lE '^ *using [a-z_:]+::\w+;' | \
	  xargs -P $(JOBS) -n 1 clang-tidy --quiet -p build/lint --checks='-*,misc-unused-using-decls'

lint-layers: environment
	python scripts/check_layers.py

# The linker silently merges the inline members of two types with one name.
lint-type-names:
	! $(LIST_FILES) 'src/*.h' | xargs sed -nE 's/^(class|struct|enum class) (\w+) .*\{.*/\2/p' | sort | uniq -d | grep .

demo: build
	rm -rf build/demo
	$(PROGRAM) generate --rows 500000 --features 100 --files 4 --output build/demo
	$(PROGRAM) run build/demo/job.json --workers 4 --store build/demo/store --output build/demo/policy.json

dist: build
	python scripts/build_archive.py $(BUILD_DIRECTORY) dist

wheel: build
	python scripts/build_wheel.py $(BUILD_DIRECTORY) dist

image: build
	python scripts/build_image.py $(BUILD_DIRECTORY) dist

clean:
	rm -rf build dist
