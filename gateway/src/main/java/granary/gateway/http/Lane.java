package granary.gateway.http;

/** A kind of request. Each has bounds of its own, so that those without a token cannot crowd out those with one. */
public enum Lane {
    READING(false, 512, 0),
    /** The console's view of the network, its blocks and its batches. */
    WATCHING(false, 64, 0),
    /** Their answers can be a megabyte or two. */
    LISTING(false, 32, 0),
    STATEMENTS(false, 4, 0),
    STREAMING(false, 64, 0),
    /** Drafts, and transactions that others have signed. */
    CARRYING(false, 128, 1 << 20),
    SIGNING(true, 512, 64 << 10),
    SIGNING_DRAFTS(true, 16, 1 << 20),
    BULK(true, 8, 4 << 20);

    final boolean signs;
    final int atOnce;
    final int maxBodyBytes;

    Lane(boolean signs, int atOnce, int maxBodyBytes) {
        this.signs = signs;
        this.atOnce = atOnce;
        this.maxBodyBytes = maxBodyBytes;
    }
}
