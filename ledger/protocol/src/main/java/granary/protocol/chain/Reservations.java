package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;

/**
 * The levels, after a block, of the {@linkplain BlockBudget token buckets} that guarantee each member its share of
 * throughput and meter the rest. Each is given as its distance from full, in thousandths of a unit of weight. Every
 * block states it, so an orderer can validate the next block without any older one.
 *
 * @param memberDeficits by member. Those beyond the end of the list are full, and it never ends with a zero
 */
public record Reservations(int spareDeficit, List<Integer> memberDeficits) implements Encodable {
    /** The state at genesis, when every bucket is full. */
    public static final Reservations FULL = new Reservations(0, List.of());

    public Reservations {
        memberDeficits = List.copyOf(memberDeficits);
        MalformedException.require(
                spareDeficit >= 0 && memberDeficits.stream().allMatch(deficit -> deficit >= 0),
                "a reservation is more than full");
        MalformedException.require(
                memberDeficits.isEmpty() || memberDeficits.getLast() != 0, "the reservations end with a full one");
    }

    public static Reservations read(LayoutReader in) {
        return new Reservations(in.i32(), in.each(in.u16(), LayoutReader::i32));
    }

    int deficitOf(int member) {
        return member < memberDeficits.size() ? memberDeficits.get(member) : 0;
    }

    int bytes() {
        return 6 + Integer.BYTES * memberDeficits.size();
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(spareDeficit).u16(memberDeficits.size());
        memberDeficits.forEach(out::i32);
    }
}
