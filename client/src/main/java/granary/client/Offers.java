package granary.client;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The submissions that are out, and the dispersers' answers to them. */
final class Offers {
    /** A late answer still teaches how long answers take, so a parcel remembers this many of its past offers. */
    private static final int KEPT_PER_PARCEL = 64;

    enum State {
        UNANSWERED,
        DISPERSED,
        GIVEN_UP
    }

    /** One submission of a parcel to one disperser. */
    static final class Offer {
        final long request;
        final Parcel parcel;
        final Standing disperser;
        final List<Pending> contents;
        final int bytes;
        final long sentMillis;

        /** When a later submission was first seen to have been dispersed before it. */
        long overtakenMillis = Long.MAX_VALUE;

        private State state = State.UNANSWERED;
        private boolean answered;

        private Offer(long request, Parcel parcel, Standing disperser, List<Pending> contents, long sentMillis) {
            this.request = request;
            this.parcel = parcel;
            this.disperser = disperser;
            this.contents = contents;
            this.bytes = parcel.openBytes();
            this.sentMillis = sentMillis;
        }

        State state() {
            return state;
        }

        boolean isLive() {
            return state != State.GIVEN_UP;
        }

        boolean isAtCensor() {
            return sentMillis <= disperser.passedOverMillis();
        }

        void become(State next) {
            if (state == State.UNANSWERED) {
                disperser.withdrawn(bytes);
            }
            state = next;
        }
    }

    private final Host host;
    private final Map<Long, Offer> byRequest = new HashMap<>();
    private long nextRequest;

    Offers(Host host) {
        this.host = host;
    }

    void make(Parcel parcel, List<Pending> contents, Standing disperser) {
        var offer = new Offer(
                nextRequest++, parcel, disperser, contents, host.clock().steadyMillis());
        List<Offer> offers = parcel.journey.offers;
        if (offers.size() == KEPT_PER_PARCEL) {
            forget(offers.removeFirst());
        }
        offers.add(offer);
        byRequest.put(offer.request, offer);
        disperser.offered(offer.bytes);
        List<Bytes> transactions =
                contents.stream().map(pending -> pending.transaction.bytes()).toList();
        host.network().send(disperser.node, new ClientMessage.Submit(offer.request, transactions));
    }

    /** Null unless we made that request of that node. */
    @Nullable
    Offer find(NodeId sender, long request) {
        Offer offer = byRequest.get(request);
        return offer != null && offer.disperser.node.equals(sender) ? offer : null;
    }

    /** As {@link #find}, but only for the first answer to a request. */
    @Nullable
    Offer answeredBy(NodeId sender, long request) {
        Offer offer = find(sender, request);
        if (offer == null || offer.answered) {
            return null;
        }
        offer.answered = true;
        return offer;
    }

    void forget(Offer offer) {
        offer.become(State.GIVEN_UP);
        byRequest.remove(offer.request);
    }
}
