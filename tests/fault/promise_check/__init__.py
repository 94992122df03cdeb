"""Records what clients send and receive, and checks that history against docs/guarantees.md."""
