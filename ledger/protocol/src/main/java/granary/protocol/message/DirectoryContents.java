package granary.protocol.message;

import granary.protocol.chain.Handover;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Horizon;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All or part of a directory, as it is sent and stored. Nothing in it has been checked. */
public record DirectoryContents(
        List<Handover> handovers, @Nullable Amendment amendment, List<SignedAddress> addresses) implements Encodable {
    public DirectoryContents {
        handovers = List.copyOf(handovers);
        addresses = List.copyOf(addresses);
    }

    public static DirectoryContents read(LayoutReader in) {
        return new DirectoryContents(
                in.each(in.i32(), Handover::read),
                in.flag() ? Amendment.read(in) : null,
                in.each(in.u16(), SignedAddress::read));
    }

    /** Leaves out whatever lies beyond the {@link Horizon}. */
    public DirectoryContents asOf(long nowMillis) {
        return new DirectoryContents(
                handovers,
                amendment != null && Horizon.includes(amendment.charter().deadlineMillis(), nowMillis)
                        ? amendment
                        : null,
                addresses.stream()
                        .filter(address -> Horizon.includes(address.serial(), nowMillis))
                        .toList());
    }

    /** Returns as much of the beginning as fits. Each part can be checked without those after it. */
    public DirectoryContents within(int maxBytes) {
        List<Encodable> parts = new ArrayList<>(handovers);
        if (amendment != null) {
            parts.add(amendment);
        }
        int beforeAddresses = parts.size();
        parts.addAll(addresses);
        int fitting = 0;
        for (long bytes = 0; fitting < parts.size(); fitting++) {
            bytes += parts.get(fitting).encode().length;
            if (bytes > maxBytes) {
                break;
            }
        }
        return new DirectoryContents(
                handovers.subList(0, Math.min(fitting, handovers.size())),
                fitting >= beforeAddresses ? amendment : null,
                addresses.subList(0, Math.max(0, fitting - beforeAddresses)));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(handovers.size()).each(handovers).flag(amendment != null);
        if (amendment != null) {
            out.put(amendment);
        }
        out.u16(addresses.size()).each(addresses);
    }
}
