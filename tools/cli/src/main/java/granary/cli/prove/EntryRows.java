package granary.cli.prove;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.client.trade.Amounts;
import granary.client.trade.SafeText;
import granary.protocol.state.Entry;
import granary.protocol.transaction.AssetId;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats statement and feed entries for tables in the terminal. */
final class EntryRows {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Rows come as they happen, so the columns cannot be fitted to them. */
    private static final String ROW = "%8s  %-23s  %9s  %-8s  %9s  %16s  %18s  %16s  %-12s  %s%n";

    private EntryRows() {}

    static String feedHeading(String first) {
        return ROW.formatted(
                first, "Time (UTC)", "Account", "Kind", "With", "Amount", "Balance", "Held", "Asset", "Reference");
    }

    static String feedRow(Object first, Entry entry, AssetId asset, int scale) {
        return ROW.formatted(
                first,
                time(entry.timeMillis()),
                entry.account(),
                entry.kind(),
                counterparty(entry),
                amount(entry, scale),
                Amounts.grouped(entry.balance(), scale),
                Amounts.grouped(entry.held(), scale),
                asset,
                SafeText.of(entry.reference()));
    }

    static String time(long millis) {
        return TIME.format(Instant.ofEpochMilli(millis));
    }

    static String counterparty(Entry entry) {
        return entry.counterparty() == Entry.NOBODY ? "" : Long.toString(entry.counterparty());
    }

    /** Returns a line to append to a description, or nothing if there is no reference. */
    static String referenceLine(String reference) {
        return reference.isEmpty() ? "" : "\nReference: " + SafeText.of(reference);
    }

    /** What was paid out of a hold leaves the held amount, and what a clearing gives back of a hold is no payment. */
    static long sizeOf(Entry entry) {
        boolean paysFromHolds = entry.kind() == Entry.Kind.CLEARING || entry.kind() == Entry.Kind.POST;
        return entry.amount() + (paysFromHolds ? entry.heldAmount() : 0);
    }

    static String amount(Entry entry, int scale) {
        long size = sizeOf(entry);
        return size == 0 && entry.kind() != Entry.Kind.CLEARING
                ? ""
                : (size > 0 ? "+" : "") + Amounts.grouped(size, scale);
    }

    static String unserved(LedgerAccess ledger) {
        return "no executor with an index of those entries answered in time. " + ClientSession.advice(ledger)
                + " docs/statements.md says how to turn the index on";
    }
}
