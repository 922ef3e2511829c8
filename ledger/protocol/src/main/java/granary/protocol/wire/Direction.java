package granary.protocol.wire;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.wire.generated.EnvelopeProto.Envelope;

/**
 * The kinds of peer that a frame travels between. Decoded, some messages take twenty times their length, so a message of
 * no fixed size is decoded only where an honest peer might have sent it. Most small ones are left to the receiver to judge.
 */
public record Direction(End from, End to) {
    public enum End {
        MEMBER,
        HOLDER,
        ORDERER,
        EXECUTOR,
        OUTSIDER;

        public static End of(Peer peer) {
            return switch (peer) {
                case ClientId _ -> MEMBER;
                case Outsider _ -> OUTSIDER;
                case Guest guest -> of(guest.seat());
                case NodeId node ->
                    switch (node.layer()) {
                        case STORAGE -> HOLDER;
                        case ORDERING -> ORDERER;
                        case EXECUTION -> EXECUTOR;
                    };
            };
        }
    }

    /** A kind that is not set is let through, to be found malformed. */
    boolean carries(Envelope envelope) {
        if ((from == End.OUTSIDER || to == End.OUTSIDER) && !envelope.hasMembership()) {
            return false;
        }
        return switch (envelope.getFamilyCase()) {
            case STORAGE -> carriesStorage(envelope);
            case ORDERING -> is(End.ORDERER, End.ORDERER);
            case CHAIN -> carriesChain(envelope);
            case EXECUTION -> carriesExecution(envelope);
            case CLIENT -> carriesClient(envelope);
            case OPERATOR -> carriesOperator(envelope);
            case MEMBERSHIP -> carriesMembership(envelope);
            case FAMILY_NOT_SET -> true;
        };
    }

    private boolean carriesStorage(Envelope envelope) {
        return switch (envelope.getStorage().getKindCase()) {
            case STORE, MISSED_PIECES, PIECES_OFFERED -> is(End.MEMBER, End.HOLDER) || is(End.HOLDER, End.HOLDER);
            case REPAIRING -> is(End.HOLDER, End.HOLDER);
            case STRIPE_REQUEST -> is(End.HOLDER, End.HOLDER) || is(End.EXECUTOR, End.HOLDER);
            case STRIPE_PIECES -> is(End.HOLDER, End.HOLDER) || is(End.HOLDER, End.EXECUTOR);
            case PIECES_WANTED -> from == End.HOLDER;
            case SHARD_PART -> from == End.HOLDER && to != End.ORDERER;
            case SHARD_REQUEST -> from != End.ORDERER && to == End.HOLDER;
            case READ_BACK -> is(End.HOLDER, End.HOLDER) || is(End.HOLDER, End.ORDERER);
            case ACKNOWLEDGED -> is(End.HOLDER, End.ORDERER);
            case SIGN_ALONE, DEFER_ACKNOWLEDGEMENTS -> is(End.ORDERER, End.HOLDER);
            case FORWARDED, SIGNATURE_HINTS -> is(End.HOLDER, End.EXECUTOR);
            case PIECES -> (from == End.HOLDER && to != End.ORDERER) || is(End.EXECUTOR, End.HOLDER);
            case SEALED, WANT_FORWARDING -> is(End.EXECUTOR, End.HOLDER);
            case PIECE_REQUEST, SEAL_REQUEST, LANE_SUSPENDED, LANE_SHARED, KIND_NOT_SET -> true;
        };
    }

    private boolean carriesChain(Envelope envelope) {
        return switch (envelope.getChain().getKindCase()) {
            case BLOCKS, ANCESTORS, HEADERS, TIP -> from == End.ORDERER || from == End.EXECUTOR;
            case NOTARIZED -> is(End.ORDERER, End.EXECUTOR);
            case BLOCKS_REQUEST, ANCESTORS_REQUEST, HEADERS_REQUEST, TIP_REQUEST, KIND_NOT_SET -> true;
        };
    }

    private boolean carriesExecution(Envelope envelope) {
        return switch (envelope.getExecution().getKindCase()) {
            case CHUNK_REQUEST, CHUNK, CHUNK_BUSY, CHUNK_CANCEL, ARCHIVED -> is(End.EXECUTOR, End.EXECUTOR);
            case ECHOED, ATTESTED, ATTESTATION_REQUEST, PROGRESS, VOIDED, KIND_NOT_SET -> true;
        };
    }

    /** Submitted transactions are bare bytes, which cost only their length. But an orderer never sees transactions. */
    private boolean carriesClient(Envelope envelope) {
        return switch (envelope.getClient().getKindCase()) {
            case SUBMIT -> to != End.ORDERER;
            case SUBMIT_REPLY -> is(End.HOLDER, End.MEMBER);
            case WATCH, LIST_REQUEST, LEAVES_REQUEST, TRANSACTIONS_REQUEST -> is(End.MEMBER, End.EXECUTOR);
            case OUTCOMES, FOUND, FEED, CHAIN, REFUSALS, KEY_USES, SPAN, LISTED, LEAVES, TRANSACTIONS ->
                is(End.EXECUTOR, End.MEMBER);
            case READ, LOOKUP, FEED_REQUEST, CHAIN_REQUEST, REFUSALS_REQUEST, KEY_LOG_REQUEST, SPAN_REQUEST -> true;
            case ABSENT, DISPLACED, NOT_INDEXED, KIND_NOT_SET -> true;
        };
    }

    private boolean carriesOperator(Envelope envelope) {
        return switch (envelope.getOperator().getKindCase()) {
            case STATUS, EVIDENCE_ITEM -> to == End.MEMBER;
            case STOP_REQUEST -> from == End.MEMBER || is(End.EXECUTOR, End.EXECUTOR);
            case ADOPT_REQUEST -> is(End.MEMBER, End.EXECUTOR);
            case ROOTS, RECORDS, REPORTED -> is(End.EXECUTOR, End.MEMBER);
            case STATUS_REQUEST, ROOTS_REQUEST, RECORDS_REQUEST, EVIDENCE_REQUEST -> true;
            case STATE_REQUEST, OWN_STATE, NONCE_GIVEN, KIND_NOT_SET -> true;
        };
    }

    private boolean carriesMembership(Envelope envelope) {
        return switch (envelope.getMembership().getKindCase()) {
            case AMEND -> from == End.MEMBER;
            case AMEND_ANSWER -> to == End.MEMBER;
            case NOTICE, DIRECTORY_REQUEST, DIRECTORY_PAGE, EPOCH_REQUEST, EPOCH_CONFIRMED, KIND_NOT_SET -> true;
        };
    }

    private boolean is(End sender, End receiver) {
        return from == sender && to == receiver;
    }
}
