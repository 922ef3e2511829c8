-- Entries at or beyond the cursor came without it, from a restore, so nothing says whose they are. They are fetched again.
-- The lock keeps another follower from moving the cursor meanwhile.
WITH feed AS (
    SELECT member, next_sequence FROM granary_feeds WHERE member = ? AND network = ? FOR UPDATE
)
DELETE FROM granary_entries USING feed WHERE granary_entries.member = feed.member AND sequence >= feed.next_sequence
