package granary.protocol.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Locale;

/** Which of a member's key logs. Each kind of payer has its own, so that none has to read another's keys. */
public enum KeyLog implements Encodable {
    REQUESTS(0),
    FILES(1),
    RUNS(2),
    TOKENS(3);

    /** Every log, in the order of its code. */
    public static final List<KeyLog> ALL = List.of(values());

    private final int code;

    KeyLog(int code) {
        this.code = code;
    }

    public static KeyLog ofCode(int code) {
        MalformedException.require(code >= 0 && code < ALL.size(), "unknown key log");
        return ALL.get(code);
    }

    public static KeyLog read(LayoutReader in) {
        return ofCode(in.u8());
    }

    public int code() {
        return code;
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
