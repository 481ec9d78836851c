CREATE INDEX uncached_records ON records (cid) WHERE uncached;
