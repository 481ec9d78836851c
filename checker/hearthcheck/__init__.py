"""A client and a history checker for Hearth, written from its protocol pages alone."""
