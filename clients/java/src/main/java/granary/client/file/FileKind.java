package granary.client.file;

/**
 * What a file is meant as, genuine or not. Only its field {@code format} decides, because anybody can put any words
 * into a reference or a name.
 */
public enum FileKind {
    RECEIPT,
    PAYMENT,
    STATEMENT,
    OTHER;

    /** Any version of a format is of its kind, so that the check of that kind can say which version it wants. */
    public static FileKind of(String text) {
        if (StatementCsv.isOne(text)) {
            return STATEMENT;
        }
        return switch (ProofJson.formatOf(text).replaceFirst("-\\d+$", "")) {
            case "granary-receipt" -> RECEIPT;
            case "granary-payment" -> PAYMENT;
            case "granary-statement" -> STATEMENT;
            default -> OTHER;
        };
    }
}
