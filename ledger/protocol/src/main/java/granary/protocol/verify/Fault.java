package granary.protocol.verify;

import java.util.Locale;

/** The reason for which a peer's input was rejected. Faults are reported and counted by name. */
public enum Fault {
    MALFORMED("the bytes are truncated or not in the ledger's format"),
    UNEXPECTED_MESSAGE("that message is not for this node, or not from that peer"),
    OVER_QUOTA("the sender is over its quota"),
    READ_ONLY("an observer may only read"),
    BAD_SIGNATURE("a signature is not valid for this network"),
    UNKNOWN_SIGNER("a signer is not in the committee"),
    TOO_FEW_SIGNATURES("there are too few signatures"),

    OVERSIZED("the transaction is larger than 8192 bytes, apart from any positions"),
    WRONG_NETWORK("the transaction is for another network"),
    INACTIVE_VERSION(
            "the transaction needs a version of the protocol that the ledger's members have not activated yet"),
    TOO_EARLY("the id's time has not come yet"),
    TOO_LATE("the id's window has closed"),

    BAD_LIFETIME("the batch lives longer than genesis allows"),
    BAD_PIECE("the piece does not belong at that index of that batch or proposal"),
    BAD_CODING("the batch is wrongly coded"),

    FALSE_WORK("the batch's header misstates its work"),
    OVERDRAWN("the block overdraws the reservations, or misstates them"),
    UNCERTIFIED("the block names a batch without a valid availability certificate"),
    BAD_PROPOSAL("the proposal breaks the rules of ordering"),
    BROKEN_CHAIN("the blocks do not form a chain"),
    NOT_FINALIZED("the finalization is not of that block"),
    EQUIVOCATION("the node signed two statements that conflict"),

    FALSE_ROOT("the root differs from the one that the executors agree on"),
    BAD_PROOF("the proof does not lead to the signed root"),
    WRONG_SUBJECT("the result is that of another transaction"),
    STALE_READ("the answer is older than what the reader has seen"),
    FALSE_ENTRIES("an entry was dropped, invented or altered"),
    WITHHELD_ENTRIES("the entries stop short of what must be shown"),
    BAD_SNAPSHOT("the snapshot does not match the signed root"),
    NO_MISBEHAVIOUR("the evidence shows nothing wrong"),
    UNKNOWN_EPOCH("it is of an epoch whose handover is missing"),
    WRONG_EPOCH("it was signed with the keys of one epoch, and is about another"),
    BAD_CHARTER("the opening block's amendment cannot be enacted"),
    NOT_READY("the charter's nodes have not signed that they are ready"),
    RIVAL_HANDOVER("two handovers open one epoch with different blocks, so retired keys have been misused");

    private final String explanation;

    Fault(String explanation) {
        this.explanation = explanation;
    }

    public String explanation() {
        return explanation;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
