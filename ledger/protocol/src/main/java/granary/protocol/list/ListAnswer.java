package granary.protocol.list;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.register.RecordKey;
import java.util.List;
import java.util.Optional;

/**
 * All the keys that a list has from a query's first key until just before {@code next}, in rising order.
 *
 * @param next where the search stopped. It is empty if the search reached the end
 */
public record ListAnswer(List<RecordKey> keys, Optional<RecordKey> next) implements Encodable {
    public ListAnswer {
        keys = List.copyOf(keys);
    }

    public static ListAnswer read(LayoutReader in) {
        return new ListAnswer(
                in.each(in.u16(), RecordKey::read), in.flag() ? Optional.of(RecordKey.read(in)) : Optional.empty());
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(keys.size()).each(keys).flag(next.isPresent());
        next.ifPresent(out::put);
    }
}
