package granary.client.file;

import granary.protocol.state.Entry;
import java.math.BigDecimal;
import java.time.Instant;
import tools.jackson.databind.node.ObjectNode;

/** Writes a statement's or feed's entry as JSON. Amounts are decimal strings in the asset's scale, never numbers. */
public final class EntryJson {
    private EntryJson() {}

    /** Adds the entry's fields. The position of an expiry is null, and so is the counterparty where there is none. */
    public static ObjectNode putInto(ObjectNode json, Entry entry, int scale) {
        json.put("time", Instant.ofEpochMilli(entry.timeMillis()).toString())
                .put("sequence", entry.sequence())
                .put("kind", entry.kind().toString())
                .put("counterparty", entry.counterparty() == Entry.NOBODY ? null : Long.valueOf(entry.counterparty()))
                .put("amount", amount(entry.amount(), scale))
                .put("held_amount", amount(entry.heldAmount(), scale))
                .put("balance", amount(entry.balance(), scale))
                .put("held", amount(entry.held(), scale))
                .put("height", entry.height())
                .put("position", entry.position() == Entry.NO_POSITION ? null : Integer.valueOf(entry.position()))
                .put("origin", Long.toString(entry.transaction().origin()))
                .put("id", entry.transaction().id().toString())
                .put("body_hash", entry.transaction().bodyHash().toString())
                .put("step", entry.step())
                .put("reference", entry.reference());
        return putLink(json, entry);
    }

    /** Only a return has this field, so the files of other entries are what they always were. */
    static ObjectNode putLink(ObjectNode json, Entry entry) {
        entry.returned().ifPresent(payment -> json.put("returns", payment.toString()));
        return json;
    }

    static String amount(long minorUnits, int scale) {
        return BigDecimal.valueOf(minorUnits, scale).toPlainString();
    }
}
