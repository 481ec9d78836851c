-- The signature with which the device that signed an edit lets its member's others unchain it.
ALTER TABLE edits ADD COLUMN unchaining BLOB;
