package granary.testbed.sim.chaos;

import granary.protocol.codec.MalformedException;
import granary.protocol.message.Message;
import granary.protocol.wire.Wire;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a process lie without a plan. It alters the bytes of what it sends, and passes on old messages, its own and those
 * that it received, to whoever it likes. Links are authenticated, so only a faulty sender can do this.
 */
final class MessageCorruptor implements Observer {
    private static final int MEMORY = 64;
    private static final int MOST_TRIES = 4;

    private final SimProcess process;
    private final ChaosContext chaos;
    private final RandomGenerator random;
    private final int oneIn;
    private final List<Message> remembered = new ArrayList<>();

    private MessageCorruptor(SimProcess process, ChaosContext chaos) {
        this.process = process;
        this.chaos = chaos;
        random = chaos.random();
        oneIn = 2 << random.nextInt(4);
    }

    static void possess(SimProcess process, ChaosContext chaos) {
        process.markFaulty();
        var garbler = new MessageCorruptor(process, chaos);
        chaos.world().observe(garbler);
        chaos.world().links().rewrite(garbler::garble);
    }

    @Override
    public void delivered(SimMessage envelope) {
        if (envelope.to().equals(process) && random.nextInt(oneIn) == 0) {
            remember(envelope.message());
        }
    }

    private @Nullable Message garble(SimMessage envelope) {
        if (!envelope.from().equals(process) || random.nextInt(oneIn) != 0) {
            return envelope.message();
        }
        remember(envelope.message());
        if (random.nextBoolean()) {
            return mutate(envelope.message());
        }
        Message old = chaos.oneOf(remembered);
        SimProcess to =
                random.nextBoolean() ? envelope.to() : chaos.oneOf(chaos.world().processes());
        chaos.count("replayed-message");
        chaos.world().links().inject(new SimMessage(process, to, old));
        return envelope.message();
    }

    /** Null if no mutation still decodes, since the host would have dropped such a frame. */
    private @Nullable Message mutate(Message message) {
        byte[] frame = Wire.encode(message);
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            try {
                Message mutant = Wire.decode(altered(frame));
                chaos.count("mutated-message");
                return mutant;
            } catch (MalformedException e) {
                chaos.count("undecodable-message");
            }
        }
        return null;
    }

    /** Numbers and counts come early in a message, and are likelier to matter than one more bit of a signature. */
    private byte[] altered(byte[] frame) {
        byte[] bytes = frame.clone();
        int at = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 48));
        switch (random.nextInt(5)) {
            case 0 -> bytes[at]++;
            case 1 -> bytes[at]--;
            case 2 ->
                Arrays.fill(bytes, at, Math.min(bytes.length, at + 1 + random.nextInt(8)), (byte) -random.nextInt(2));
            default -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
        return bytes;
    }

    private void remember(Message message) {
        if (remembered.size() < MEMORY) {
            remembered.add(message);
        } else {
            remembered.set(random.nextInt(MEMORY), message);
        }
    }
}
