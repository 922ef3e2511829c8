package granary.client.read;

import granary.protocol.message.ClientMessage;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Optional;

/**
 * A query whose answer an executor proves under a seal. {@link VerifiedReader} checks the seal and the floor, and
 * chooses whom to ask.
 *
 * @param <R> the message that replies to it
 * @param <T> what the caller learns
 */
interface ReadQuery<R extends ClientMessage.Reply, T> {
    ClientMessage message(long request, long floorHeight);

    Class<R> replyType();

    /** Returns the size of the largest true reply, in leaves of a range. */
    int leaves();

    /** Whether the reply has the form of an answer to this query. Only then does it wait for its check. */
    boolean fits(R reply);

    /** Returns the bytes of heap that the reply holds, apart from its seal. */
    long bytes(R reply);

    /** Runs on a worker, for a reply that fits. The result is empty unless the reply is proven under this seal. */
    Optional<T> check(Verifier verifier, Verified<Seal> seal, R reply);
}
