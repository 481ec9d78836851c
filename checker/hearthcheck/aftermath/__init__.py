"""Real personal servers live through a restore or a recovery, and nothing may be undone."""
