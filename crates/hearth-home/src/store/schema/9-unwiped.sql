-- Slots that are in use no more, and that a further transaction has yet to overwrite.
CREATE TABLE unwiped (slot INTEGER PRIMARY KEY, size INTEGER NOT NULL);
