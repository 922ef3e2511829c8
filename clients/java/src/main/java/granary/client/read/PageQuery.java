package granary.client.read;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.verify.Verdict;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A request for one page of entries, and how to check a reply to it. */
interface PageQuery<T> {
    ClientMessage.PageRequest request(long number);

    /** Returns how long an honest indexer that was asked now might hold the request, waiting for new entries. */
    default int waitMillis() {
        return 0;
    }

    /** Whether the page is expected to have few entries. It then needs no place in an indexer's window. */
    default boolean isShort() {
        return false;
    }

    /** Gives at most one verdict, and none if the reply is merely useless or no longer wanted. */
    void check(NodeId indexer, ClientMessage.IndexReply reply, BooleanSupplier wanted, Consumer<Verdict<T>> verdict);
}
