"""Black-box check of the promises in docs/guarantees.md. It shares no code with the product."""
