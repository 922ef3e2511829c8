-- One statement, so that no lock is held while the server waits for a follower. Of two that race, the second waits for the
-- first one's row, finds the cursor moved, and adds nothing.
WITH moved AS (
    UPDATE granary_feeds
    SET next_sequence = ?, complete_until = greatest(complete_until, ?), height = greatest(height, ?)
    WHERE member = ? AND network = ? AND next_sequence = ?
      -- A parallel restore may bring the cursor first, and then empty the entries. Their key comes after them.
      AND EXISTS (SELECT FROM pg_index WHERE indrelid = 'granary_entries'::regclass AND indisprimary)
      AND (next_sequence = 0 OR EXISTS (SELECT FROM granary_entries WHERE member = granary_feeds.member AND sequence = next_sequence - 1))
    RETURNING member
), added AS (
    INSERT INTO granary_entries (member, sequence, time, account, kind, counterparty, asset, amount, held_amount, balance, held,
                                 reference, height, origin, id, body_hash, step)
    SELECT moved.member, entries.*
    FROM moved, unnest(?::bigint[], ?::timestamptz[], ?::bigint[], ?::text[], ?::bigint[], ?::text[], ?::numeric[], ?::numeric[],
                       ?::numeric[], ?::numeric[], ?::text[], ?::bigint[], ?::bigint[], ?::uuid[], ?::bytea[], ?::smallint[]) AS entries
)
SELECT count(*) FROM moved
