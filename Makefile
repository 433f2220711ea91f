# `make demo` and `make test` first install whatever is missing.
export PATH := $(HOME)/.cargo/bin:$(PATH)

.PHONY: build demo demo-down lint setup test

build: setup
	cargo build --release --workspace

demo: build
	scripts/demo

demo-down:
	scripts/demo down

# Tests start real clusters, so the programs are built first.
test: lint
	cargo build --workspace
	cargo test --workspace

lint: setup
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings

setup:
	@scripts/setup
