package granary.member.ceremony;

import granary.files.settings.HostAndPort;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Layer;
import java.util.stream.Stream;

/** The layer and the address of a node that a member plans to run. */
public record PlannedNode(Layer layer, HostAndPort address) {
    /** Parses {@code LAYER=HOST:PORT}. */
    public static PlannedNode parse(String text) {
        String[] parts = text.split("=", 2);
        MalformedException.require(
                parts.length == 2, "write a node as LAYER=HOST:PORT, such as storage=s1.bank.example:7100");
        return new PlannedNode(layerNamed(parts[0]), HostAndPort.parse(parts[1]));
    }

    static Layer layerNamed(String name) {
        return Stream.of(Layer.values())
                .filter(layer -> layer.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new MalformedException("a layer is ordering, storage or execution"));
    }
}
