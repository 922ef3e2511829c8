package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.AssetId;
import java.util.List;

/** The assets that a member has defined, oldest first. It lets one proof list them all. */
public record Catalogue(int member, List<AssetId> assets) implements RegisterRecord {
    public static final int MAX_ASSETS = 1000;

    public Catalogue {
        assets = List.copyOf(assets);
    }

    public static Catalogue empty(int member) {
        return new Catalogue(member, List.of());
    }

    static Catalogue read(int member, LayoutReader in) {
        return new Catalogue(member, in.each(in.u16(), AssetId::read));
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfCatalogue(member);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).u16(assets.size()).each(assets);
    }
}
