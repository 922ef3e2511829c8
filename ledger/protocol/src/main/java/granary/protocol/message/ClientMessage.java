package granary.protocol.message;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signed;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListQuery;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Seal;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryChainQuery;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.EntrySpan;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionKey;
import java.util.List;

/**
 * The messages between a client and the dispersers and executors. An answer without a proof is only a hint of whom to
 * ask next, unless more than a third of the executors give the same.
 */
public sealed interface ClientMessage extends Message {
    /** The most transactions in a {@link Submit}, and keys in a {@link Watch}. */
    int MAX_ITEMS = 1024;

    /**
     * Submits transactions to a disperser. They are bare bytes, so that a malformed one spoils no other.
     *
     * @param parcel the client's own number for them, by which {@link SubmitReply} names them
     */
    record Submit(long parcel, List<Bytes> transactions) implements ClientMessage {
        /** A submission with this number gets no reply. */
        public static final long UNNUMBERED = 0;

        public Submit(List<Bytes> transactions) {
            this(UNNUMBERED, transactions);
        }
    }

    /**
     * What a disperser does with these parcels. It proves nothing, and the seals will show whether it was true. A disperser sends
     * it from version 3 on.
     *
     * @param lanes how many of the charter's dispersers it advises members to use at the present load, or 0 for all
     * @param backlogged whether its batches, or this member's parcels, wait for room, so that the client would gain nothing by sending more
     */
    record SubmitReply(Intent intent, List<Long> parcels, int lanes, boolean backlogged) implements ClientMessage {
        public enum Intent {
            /** It keeps them until they are ordered, so a copy gains nothing while the ledger is late. */
            PROMISED,
            /** It tries for one receipt deadline, because some of the transactions cannot run. */
            BEST_EFFORT,
            /** It has dropped them, because it has no room or is behind the chain. */
            REFUSED
        }

        public SubmitReply {
            MalformedException.require(parcels.size() <= MAX_ITEMS, "a reply names too many parcels");
            MalformedException.require(lanes >= 0, "a reply advises fewer than no lanes");
            parcels = List.copyOf(parcels);
        }

        public SubmitReply(Intent intent, List<Long> parcels) {
            this(intent, parcels, 0, false);
        }
    }

    /**
     * Subscribes to the outcomes of these transactions at an executor. A watch ends with its answer, its connection, or
     * its id's window. An executor drops watches beyond a member's quota.
     */
    record Watch(List<TransactionKey> keys) implements ClientMessage {}

    /**
     * Answers to watches: the body's own result or, if it has none and its window has closed, the result that used its
     * id. A client with open watches gets every new seal, even with no results, to show that the ledger advances.
     */
    record Outcomes(Seal seal, List<BlockResults> blocks) implements ClientMessage {
        public int resultCount() {
            return blocks.stream().mapToInt(block -> block.results().size()).sum();
        }
    }

    record BlockResults(ProvenBlock block, List<ProvenResult> results) {}

    /** The answer to a watch whose window closed with nothing run. */
    record Absent(Signed<Absence> absence) implements ClientMessage {}

    /**
     * Accompanies the result that used a watched body's id, and says that the window closed and this body has no result
     * of its own. That result alone does not say so, since it may be the answer to a watch of the body that ran.
     */
    record Displaced(Signed<Displacement> displacement) implements ClientMessage {}

    /** A request for a page of history, which gets an {@link IndexReply}. */
    sealed interface PageRequest extends ClientMessage {
        long request();

        long floorHeight();
    }

    /** A request that only an executor that keeps the index of entries can answer. */
    sealed interface IndexRequest extends PageRequest {}

    sealed interface IndexReply extends ClientMessage {
        long request();
    }

    /**
     * Asks an indexer for a page of a member's feed. It answers under a seal at or above the floor, as soon as the
     * member has an entry at the cursor, or with an empty page after the wait.
     */
    record FeedRequest(long request, int member, long cursor, long floorHeight, int waitMillis)
            implements IndexRequest {
        public static final int MAX_WAIT_MILLIS = 2000;

        public FeedRequest {
            MalformedException.require(member >>> 16 == 0 && cursor >= 0, "no such place in a feed");
            MalformedException.require(waitMillis >= 0 && waitMillis <= MAX_WAIT_MILLIS, "the wait is too long");
        }
    }

    record Feed(long request, FeedPage page) implements IndexReply {}

    /**
     * Asks an indexer for a page of an account's entries. The floor is the height at which the query's head was read.
     */
    record ChainRequest(long request, EntryChainQuery query, long floorHeight) implements IndexRequest {}

    record Chain(long request, EntryChainPage page) implements IndexReply {}

    /**
     * Asks an indexer for all the ledger's entries from a place on. It answers under a seal at or above the floor, as
     * soon as that place's block is sealed, or with an empty span after the wait.
     */
    record SpanRequest(long request, EntryPlace from, long floorHeight, int waitMillis) implements IndexRequest {
        public SpanRequest {
            MalformedException.require(
                    waitMillis >= 0 && waitMillis <= FeedRequest.MAX_WAIT_MILLIS, "the wait is too long");
        }
    }

    record Span(long request, EntrySpan span) implements IndexReply {}

    /**
     * Asks an executor for a stretch of a list. It answers once it has run a block at or above the query's floor, whose
     * time is at least {@code sinceMillis}. One that is busy does not answer.
     */
    record ListRequest(long request, ListQuery query, long sinceMillis) implements ClientMessage {}

    /** Has the height at which the executor searched. It is not signed, and only helps to choose a floor at which executors agree. */
    record Listed(long request, long height, ListAnswer answer, Signature signature) implements ClientMessage {}

    /** Works as a {@link Lookup} does, for many keys under one proof. */
    record LeavesRequest(long request, List<RecordKey> keys, long floorHeight) implements PageRequest {
        public LeavesRequest {
            keys = List.copyOf(keys);
            MalformedException.require(keys.size() <= ProvenLeaves.MAX_KEYS, "a request has too many keys");
            MalformedException.require(
                    keys.stream()
                            .allMatch(key -> key instanceof RecordKey.OfAccount || key instanceof RecordKey.OfHold),
                    "only accounts and holds are listed");
        }
    }

    record Leaves(long request, Seal seal, ProvenLeaves leaves) implements IndexReply, Reply {
        @Override
        public int leafCount() {
            return leaves.leaves().size();
        }
    }

    /**
     * Asks any executor for the page of a key log that starts at an index. It answers under a seal at or above the floor,
     * as soon as the log has an entry there, or with an empty page after the wait.
     */
    record KeyLogRequest(long request, RecordKey.OfKeyLog log, long from, long floorHeight, int waitMillis)
            implements PageRequest {
        public KeyLogRequest {
            MalformedException.require(from >= 0, "no such place in a key log");
            MalformedException.require(
                    waitMillis >= 0 && waitMillis <= FeedRequest.MAX_WAIT_MILLIS, "the wait is too long");
        }
    }

    /** A page of a key log, with the proof of the log's head, or of its having none. */
    record KeyUses(long request, RecordProof head, KeyLogPage page) implements IndexReply {}

    /** The executor keeps no index, lacks some of the entries that were asked for, or has too many of the member's requests. */
    record NotIndexed(long request) implements IndexReply {}

    /** Asks an executor for transactions that have results at this height. One that lacks the block, or is busy, does not answer. */
    record TransactionsRequest(long height, List<TransactionKey> keys) implements ClientMessage {
        public static final int MAX_KEYS = 256;

        public TransactionsRequest {
            keys = List.copyOf(keys);
            MalformedException.require(
                    height > 0 && !keys.isEmpty() && keys.size() <= MAX_KEYS, "no such transactions can be asked for");
        }
    }

    /** Has a transaction for each key of a request, in its order. */
    record Transactions(List<Bytes> transactions) implements ClientMessage {
        public Transactions {
            transactions = List.copyOf(transactions);
            MalformedException.require(transactions.size() <= TransactionsRequest.MAX_KEYS, "too many transactions");
        }
    }

    /** Asks an executor for a page of refusals. One that lacks those blocks, or is busy, does not answer. */
    record RefusalsRequest(long request, RefusalQuery query) implements ClientMessage {}

    record Refusals(long request, RefusalPage page) implements ClientMessage {}

    /** Reads a range of the register from an executor, which answers once it has a seal at or above the floor. */
    record Read(long request, LeafRange range, long floorHeight) implements ClientMessage {}

    /** An executor's answer to a request, proven under a seal. */
    sealed interface Reply extends ClientMessage {
        long request();

        Seal seal();

        int leafCount();
    }

    /** Works as a {@link Read} does, for the one leaf that covers a key. */
    record Lookup(long request, RecordKey key, long floorHeight) implements ClientMessage {}

    record Found(long request, Seal seal, ProvenRecords records) implements Reply {
        @Override
        public int leafCount() {
            return records.leaves().size();
        }
    }
}
