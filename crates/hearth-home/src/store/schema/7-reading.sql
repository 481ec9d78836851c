-- How far each member may read a private group's shared view.
ALTER TABLE memberships ADD COLUMN reach TEXT;
