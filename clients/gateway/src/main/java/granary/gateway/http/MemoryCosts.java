package granary.gateway.http;

import granary.backoffice.files.FilePayer;
import granary.backoffice.iso20022.Pain001;

/** Says how much of the heap the parts of a request may take, at most. They are all charged to one budget. */
public final class MemoryCosts {
    /** The rest of a heap of 1 GiB is for the caches, the connections, the client and the collector's slack. */
    static final long BUDGET_BYTES = 512L << 20;

    /** A payment of a bulk, from its order to its transaction, its receipt and its part of the answer. */
    private static final long PAYMENT_BYTES = 5 << 10;
    /** That allows for a signed transaction of this length. */
    private static final int PLAIN_TRANSACTION_BYTES = 768;

    /** The proof of one account or one outcome, with a seal of its own. */
    public static final long PROOF_BYTES = 6 << 10;

    /** An entry of a statement or a feed, while it is made into JSON. */
    public static final long ENTRY_BYTES = 4 << 10;

    /** A tree takes up to 52 times the room of its text. The parsers bound its nodes, and so bound it. */
    private static final int TREE_BYTES_PER_BYTE = 52;

    /** The dearest JSON is nested objects with one field each. */
    private static final long TREE_BYTES_PER_TOKEN = 84;

    private static final long MAX_XML_TREE_BYTES = 80 << 20;

    /** What has decided a payment of a file, and its status. */
    private static final long FILE_STATUS_BYTES = 384;

    /** The transaction and the receipt of a file's payment, while its part of the file is being paid. */
    private static final long FILE_TRANSACTION_BYTES = 3 << 10;

    private MemoryCosts() {}

    public static long ofReadingFile(Pain001.Size size) {
        return size.keptBytes() + ofXml(size.xmlBytes());
    }

    public static long ofPayingFile(Pain001.Size size) {
        return ofReadingFile(size) + ofDeciding(size.payments());
    }

    /** Paying or cancelling that many payments of a file, or showing their statuses. */
    public static long ofDeciding(int payments) {
        return FILE_STATUS_BYTES * payments + FILE_TRANSACTION_BYTES * Math.min(payments, FilePayer.AT_ONCE);
    }

    public static long ofPayments(long payments, long proofs) {
        return PAYMENT_BYTES * payments + PROOF_BYTES * proofs;
    }

    /** What a long transaction takes beyond a payment's charge. It is held as a body, and with and without its claim's signature. */
    public static long ofSigned(int length) {
        return 3L * Math.max(0, length - PLAIN_TRANSACTION_BYTES);
    }

    /** The body is held as bytes, as the parser's characters, as strings, and as bytes again in its canonical form. */
    static long ofJson(long length, int tokens) {
        return ofText(length) + Math.min(TREE_BYTES_PER_BYTE * length, TREE_BYTES_PER_TOKEN * tokens);
    }

    /** The same, once its tree has been dropped. */
    static long ofText(long length) {
        return 6 * length;
    }

    /** The handovers in an answer are held as strings, as the writer's buffers, and as the answer's bytes. */
    static int ofHandovers(int length) {
        return 3 * length;
    }

    static long ofXml(long length) {
        return 3 * length + Math.min(TREE_BYTES_PER_BYTE * length, MAX_XML_TREE_BYTES);
    }
}
