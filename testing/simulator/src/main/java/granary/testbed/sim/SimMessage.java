package granary.testbed.sim;

import granary.protocol.message.Message;

/** A message between two processes. */
public record SimMessage(SimProcess from, SimProcess to, Message message) {
    public boolean carries(Class<? extends Message> type) {
        return type.isInstance(message);
    }

    @Override
    public String toString() {
        return from + " -> " + to + " " + message;
    }
}
