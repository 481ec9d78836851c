"""A group with a private channel and a log of reports, under faults."""
