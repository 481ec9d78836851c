"""Makes a history: real processes, faults, writers and readers."""
