-- Whether a device syncs with this server, which has no address to dial it at.
ALTER TABLE devices ADD COLUMN calls INTEGER NOT NULL DEFAULT 0;
