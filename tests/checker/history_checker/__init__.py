"""A black-box checker of docs/guarantees.md on real clusters. See docs/testing.md."""
