package granary.client.file;

/** The result of verifying a receipt, payment, statement or evidence file against genesis. */
public sealed interface FileVerdict<T> {
    record Genuine<T>(T file) implements FileVerdict<T> {}

    record NotGenuine<T>(String reason) implements FileVerdict<T> {}

    /** The file is of an epoch that neither it nor its reader has the handovers for, so it may be true or false. */
    record LacksHandover<T>() implements FileVerdict<T> {}
}
