-- Moves the cursor back to the first entry of a range that the table has lost. Until more is stored, nothing is complete.
WITH checked AS (
    SELECT member, ?::bigint AS first, least(next_sequence, ?) - 1 AS last FROM granary_feeds WHERE member = ? AND network = ?
), gap AS MATERIALIZED (
    SELECT member, (
        SELECT min(number) FROM generate_series(first, last) AS number
        WHERE NOT EXISTS (SELECT FROM granary_entries WHERE member = checked.member AND sequence = number)
    ) AS lost
    FROM checked
    WHERE last - first >= (SELECT count(*) FROM granary_entries WHERE member = checked.member AND sequence BETWEEN first AND last)
)
UPDATE granary_feeds SET next_sequence = lost, complete_until = 'epoch'
FROM gap WHERE granary_feeds.member = gap.member AND next_sequence > lost
