package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Locale;

/** What an asset's issuer has said about one member as a whole. */
public enum Consent implements Encodable {
    /** Nothing. In a restricted asset, the issuer must sign the opening of each account. */
    UNSET(0),
    /** The member may open accounts without the issuer's signature. */
    GIVEN(1),
    /** The member may open no accounts. Those that it has may pay, but may not be paid. */
    WITHDRAWN(2);

    private static final List<Consent> BY_CODE = List.of(values());

    private final int code;

    Consent(int code) {
        this.code = code;
    }

    public static Consent read(LayoutReader in) {
        int code = in.u8();
        MalformedException.require(code < BY_CODE.size(), "unknown kind of consent");
        return BY_CODE.get(code);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(code);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
