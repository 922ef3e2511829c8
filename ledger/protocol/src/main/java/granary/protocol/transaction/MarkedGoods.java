package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/** The goods as an asset's definition lays them out: after one more byte if the asset is restricted. */
public record MarkedGoods(boolean restricted, Goods goods) implements Encodable {
    /** No goods begin with this byte. */
    private static final int RESTRICTED = 128;

    public static MarkedGoods read(LayoutReader in) {
        boolean restricted = in.peek() == RESTRICTED;
        in.skip(restricted ? 1 : 0);
        return new MarkedGoods(restricted, Goods.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        if (restricted) {
            out.u8(RESTRICTED);
        }
        out.put(goods);
    }
}
