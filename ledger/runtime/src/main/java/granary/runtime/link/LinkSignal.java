package granary.runtime.link;

import org.jspecify.annotations.Nullable;

/**
 * What the two ends of a link tell each other about the link itself, if both have said in the handshake that they can. A
 * signal is a frame of one byte, which no message is.
 */
enum LinkSignal {
    /** This end is reading, and has had nothing else to say. It is the only frame that needs no answer. */
    ALIVE(0),
    /** Asks for nothing but an answer. */
    PING(1),
    /** A node asks another to connect to its public address. */
    CALL_BACK(2),
    /** Stands for any signal of a later release. */
    UNKNOWN(-1);

    private final byte code;

    LinkSignal(int code) {
        this.code = (byte) code;
    }

    /** Returns null if the frame is a message. */
    static @Nullable LinkSignal in(byte[] frame) {
        if (frame.length != 1) {
            return null;
        }
        for (LinkSignal signal : values()) {
            if (signal.code == frame[0]) {
                return signal;
            }
        }
        return UNKNOWN;
    }

    byte[] frame() {
        return new byte[] {code};
    }
}
