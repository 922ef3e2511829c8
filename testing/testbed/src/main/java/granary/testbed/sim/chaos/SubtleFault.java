package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Liars that forge nothing. They tell the truth slowly, selectively or late, or move from seat to seat. One chaos run in
 * three draws some of them, beside its other faults.
 */
enum SubtleFault {
    WITHHELD_FINALIZE_VOTES(chaos -> PrivateFinalizer.withholdVotes(chaos, chaos.conspirators(Layer.ORDERING))),
    PRIVATE_FINALIZATIONS(PrivateFinalizer::conspire),
    LATE_ANSWERS(chaos -> LateAnswerer.possess(chaos, chaos.conspirators(chaos.anyLayer()))),
    OLD_OFFERS(chaos -> OldOfferer.conspire(chaos, chaos.oneOf(List.of(Layer.ORDERING, Layer.EXECUTION)))),
    MOVING_LIARS(chaos -> MovingLiar.conspire(chaos, chaos.anyLayer()));

    @SuppressWarnings("ImmutableEnumChecker") // None has any state.
    private final Consumer<ChaosContext> strike;

    SubtleFault(Consumer<ChaosContext> strike) {
        this.strike = strike;
    }

    void strike(ChaosContext chaos) {
        strike.accept(chaos);
    }
}
