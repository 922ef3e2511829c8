package granary.backoffice.iso20022;

/** Says how much of the heap the parts of a file take once they are read, with references of four bytes. */
final class HeapSizes {
    /** A payment's records, its amount and its place in the lists. */
    private static final int PAYMENT_BYTES = 176;

    /** An amount of more than 18 digits has an array for them. */
    private static final int LONG_AMOUNT_BYTES = 96;

    /** A block's records and its date, and its place in the report. */
    private static final int BLOCK_BYTES = 480;

    private static final int STRING_BYTES = 40;

    private HeapSizes() {}

    static long of(CreditTransfer payment) {
        String id = payment.endToEndId();
        String label = payment.labels().endToEndId();
        return PAYMENT_BYTES
                + (payment.amount().precision() > 18 ? LONG_AMOUNT_BYTES : 0)
                + payment.labels().instructionId().map(HeapSizes::of).orElse(0L)
                + of(id)
                + (label.equals(id) ? 0 : of(label))
                + of(payment.reference().remittance())
                + of(payment.creditor().id())
                + of(payment.currency());
    }

    static long of(Pain001.BlockTerms block) {
        return BLOCK_BYTES
                + of(block.id())
                + of(block.debtor().id())
                + of(block.date().written());
    }

    /** One character beyond Latin-1 makes all of a string's take two bytes. */
    static long of(String text) {
        int width = 1;
        for (int index = 0; index < text.length() && width == 1; index++) {
            width = text.charAt(index) > 0xff ? Character.BYTES : 1;
        }
        return STRING_BYTES + Math.ceilDiv(width * text.length(), Long.BYTES) * (long) Long.BYTES;
    }
}
