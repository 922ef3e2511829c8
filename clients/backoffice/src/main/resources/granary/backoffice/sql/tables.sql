-- How far each member's feed has been followed.
CREATE TABLE IF NOT EXISTS granary_feeds (
    member         integer     PRIMARY KEY,
    network        text        NOT NULL,
    -- granary_entries has exactly the member's entries that are numbered below this.
    next_sequence  bigint      NOT NULL DEFAULT 0,
    -- Every entry of an earlier ledger time is among them.
    complete_until timestamptz NOT NULL DEFAULT 'epoch',
    -- A read of the ledger with this floor shows all that the table does.
    height         bigint      NOT NULL DEFAULT 0
);

CREATE TABLE IF NOT EXISTS granary_entries (
    member         integer     NOT NULL,
    sequence       bigint      NOT NULL,
    time           timestamptz NOT NULL,
    account        bigint      NOT NULL,
    kind           text        NOT NULL,
    counterparty   bigint,
    asset          text        NOT NULL,
    amount         numeric     NOT NULL,
    held_amount    numeric     NOT NULL,
    balance        numeric     NOT NULL,
    held           numeric     NOT NULL,
    reference      text        NOT NULL,
    height         bigint      NOT NULL,
    origin         bigint      NOT NULL,
    id             uuid        NOT NULL,
    body_hash      bytea       NOT NULL,
    step           smallint    NOT NULL,
    PRIMARY KEY (member, sequence)
);

CREATE INDEX IF NOT EXISTS granary_entries_by_account ON granary_entries (account, sequence);
CREATE INDEX IF NOT EXISTS granary_entries_by_time ON granary_entries USING brin (time);
