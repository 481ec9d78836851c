-- The last place and the highest id among the edits that earlier releases stored: see `resends.rs`.
CREATE TABLE inherited (place INTEGER NOT NULL, id BLOB NOT NULL);
INSERT INTO inherited SELECT max(place), max(id) FROM edits HAVING count(*) > 0;
