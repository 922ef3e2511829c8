package granary.testbed.sim;

import granary.protocol.message.Message;

/** A message between two processes, and the epoch in which it was sent. */
public record SimMessage(SimProcess from, SimProcess to, Message message, long epoch) {
    /** Creates a message of the sender's present epoch. */
    public SimMessage(SimProcess from, SimProcess to, Message message) {
        this(from, to, message, from.roster().epochNumber());
    }

    public boolean carries(Class<? extends Message> type) {
        return type.isInstance(message);
    }

    @Override
    public String toString() {
        return from + " -> " + to + " " + message;
    }
}
