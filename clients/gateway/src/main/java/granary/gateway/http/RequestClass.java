package granary.gateway.http;

import granary.backoffice.iso20022.Pain001;
import granary.gateway.access.Permission;
import java.util.Locale;

/**
 * A class of HTTP requests, with its permission, concurrency limit and largest body. Each class has its own limit, so
 * that none crowds out another. The last number is the memory that a request is charged from its start, before its body
 * or the length of its answer is known.
 */
public enum RequestClass {
    /** Requests whose answers reveal nothing of the ledger. */
    PUBLIC(Permission.NONE, 384, 0, 192 << 10),
    READING(Permission.READ, 768, 0, 128 << 10),
    /** Health and metrics. */
    MONITORING(Permission.READ, 768, 0, 128 << 10),
    /** The console's view of the network, its blocks and its batches, which show every account. */
    WATCHING(Permission.READ, 96, 0, 2 << 20),
    /** Reads of lists, whose answers can take a megabyte or two. */
    LISTING(Permission.READ, 48, 0, 8 << 20),
    STATEMENTS(Permission.READ, 6, 0, 32 << 20),
    STREAMING(Permission.READ, 96, 0, 1 << 20),
    /** The draft of the largest clearing has 1,000 proofs, which take 4 kB each in a network of full size. */
    DRAFTING(Permission.READ, 48, 6 << 20, 2 << 20),
    /** Requests to submit transactions that others have signed. The largest takes 67 kB in base64. */
    CARRYING(Permission.SEND, 1536, 72 << 10, 128 << 10),
    CARRYING_DRAFTS(Permission.SEND, 48, 6 << 20, 2 << 20),
    /** Requests to sign other members' payments by this member's routes. */
    ROUTING(Permission.ROUTE, 96, 2 << 20, 1 << 20),
    /** A payment that waits holds 15 KiB, and the answer with a full-size seal about twice that again. */
    SIGNING(Permission.PAY, 6144, 64 << 10, 64 << 10),
    /** Operations that are longer than that, which only a clearing needs. */
    CLEARING(Permission.PAY, 24, 256 << 10, 2 << 20),
    SIGNING_DRAFTS(Permission.PAY, 24, 6 << 20, 2 << 20),
    /** Short bulks. Each waits for two blocks, so it takes many to keep the ledger busy. */
    SMALL_BULK(Permission.PAY, 768, 64 << 10, 64 << 10),
    BULK(Permission.PAY, 12, 4 << 20, 4 << 20),
    FILES(Permission.PAY, 8, Pain001.MAX_BYTES, 4 << 20);

    final Permission needs;
    final int atOnce;
    final int maxBodyBytes;
    final int baseBytes;

    RequestClass(Permission needs, int atOnce, int maxBodyBytes, int baseBytes) {
        this.needs = needs;
        this.atOnce = atOnce;
        this.maxBodyBytes = maxBodyBytes;
        this.baseBytes = baseBytes;
    }

    /**
     * Whether its answers have the handovers, unless the caller says otherwise. They grow with each epoch, so only answers that are
     * files in themselves do, and no outcome of a payment.
     */
    boolean usuallyCarriesHandovers() {
        return switch (this) {
            case STATEMENTS, DRAFTING, CARRYING_DRAFTS, SIGNING_DRAFTS, WATCHING, LISTING -> true;
            case PUBLIC,
                    READING,
                    MONITORING,
                    STREAMING,
                    CARRYING,
                    ROUTING,
                    SIGNING,
                    CLEARING,
                    SMALL_BULK,
                    BULK,
                    FILES -> false;
        };
    }

    /** A draft comes back with the handovers that it was given. */
    int maxBodyBytesWith(int handoverChars) {
        return maxBodyBytes
                + (this == DRAFTING || this == CARRYING_DRAFTS || this == SIGNING_DRAFTS ? handoverChars : 0);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
