package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.backoffice.iso20022.RequestedDate;
import granary.client.keys.Note;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** What the use of a key in the log of files means. Every member can read a note, so it has none of a file's texts. */
public sealed interface FileRecord {
    /**
     * A file has taken its message id.
     *
     * @param debtors its debtors, whose tokens may ask about it, or none if they are too many to list, or one is unknown
     */
    record Opened(int count, List<Long> debtors) implements FileRecord {
        private static final int MAX_DEBTORS = 11;

        public static Opened of(int count, List<Long> debtors) {
            List<Long> distinct = debtors.stream().distinct().toList();
            return new Opened(count, distinct.size() <= MAX_DEBTORS ? distinct : List.of());
        }
    }

    /**
     * A transfer has decided the payment. It is a note only if version 0.2 signed it.
     *
     * @param outcome is empty if it expired, which only a transfer without a key could do for good
     */
    record Ran(TransactionKey transaction, Optional<Outcome> outcome, long height, long timeMillis)
            implements FileRecord {
        boolean settled() {
            return outcome.equals(Optional.of(Outcome.SETTLED));
        }

        /** Whether it ran too early to be a payment with that date. */
        boolean precedes(RequestedDate date) {
            return outcome.isPresent() && !date.mayHaveComeBy(timeMillis);
        }
    }

    /**
     * A payer has rejected the payment, or a whole file.
     *
     * @param argument a few words for {@link RejectionTexts}, which tell only of what is in the ledger
     */
    record Declined(Reason reason, String argument) implements FileRecord {
        private static final int MAX_ARGUMENT_CHARS = 86;

        public Declined {
            argument = argument.replaceAll("[^ -~]", "?");
            argument = argument.substring(0, Math.min(argument.length(), MAX_ARGUMENT_CHARS));
        }

        public Declined(Reason reason) {
            this(reason, "");
        }
    }

    /** The payment's end-to-end id had been paid. The note has the fingerprint of what was paid. */
    record Repeat(Likeness likeness, Ran paid) implements FileRecord {}

    record Cancelled() implements FileRecord {}

    static FileRecord of(KeyUse use) {
        return Note.in(use)
                .map(note -> note instanceof Note.Other(Bytes content)
                        ? LayoutReader.decode(content.array(), FileRecord::read)
                        : new Cancelled())
                .orElseGet(
                        () -> new Ran(use.transaction(), Optional.of(use.outcome()), use.height(), use.timeMillis()));
    }

    /** Returns the transfer, if the record tells of one that settled. */
    default Optional<Ran> payment() {
        return switch (this) {
            case Ran ran -> Optional.of(ran).filter(Ran::settled);
            case Repeat repeat -> Optional.of(repeat.paid);
            case Opened _, Declined _, Cancelled _ -> Optional.empty();
        };
    }

    default Note toNote() {
        var out = new LayoutWriter();
        switch (this) {
            case Cancelled _ -> {
                return new Note.Cancelled();
            }
            case Opened(int count, List<Long> debtors) -> {
                out.u8(0).i32(count).u8(debtors.size());
                debtors.forEach(out::i64);
            }
            case Ran ran -> write(ran, out.u8(1));
            case Declined(Reason reason, String argument) ->
                out.u8(2).raw((reason.code() + argument).getBytes(StandardCharsets.US_ASCII));
            case Repeat(Likeness likeness, Ran paid) -> write(paid, out.u8(3).u8(likeness.ordinal()));
        }
        return new Note.Other(Bytes.wrap(out.toArray()));
    }

    private static FileRecord read(LayoutReader in) {
        return switch (in.u8()) {
            case 0 -> new Opened(in.i32(), in.each(in.u8(), LayoutReader::i64));
            case 1 -> readRan(in);
            case 2 -> new Declined(Reason.ofCode(ascii(in, 4)), ascii(in, in.remaining()));
            case 3 -> new Repeat(Likeness.values()[in.u8()], readRan(in));
            default -> throw new MalformedException("a later release has written this note");
        };
    }

    private static void write(Ran ran, LayoutWriter out) {
        out.put(ran.transaction).flag(ran.outcome.isPresent());
        ran.outcome.ifPresent(outcome -> out.u8(outcome.code()));
        out.i64(ran.height).i64(ran.timeMillis);
    }

    private static Ran readRan(LayoutReader in) {
        return new Ran(
                TransactionKey.read(in),
                in.flag() ? Optional.of(Outcome.ofCode(in.u8())) : Optional.empty(),
                in.i64(),
                in.i64());
    }

    private static String ascii(LayoutReader in, int length) {
        return new String(in.raw(length), StandardCharsets.US_ASCII);
    }
}
