package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The numbers of places are those of files, bulks and transfers. */
class OwnerPlacesTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 6, 384})
    void oneCallerCannotKeepAnotherFromARoute(int count) {
        var places = new OwnerPlaces(count);

        assertThat(takeAll(places, "south", "greedy")).isGreaterThanOrEqualTo(2);

        assertThat(places.tryTake("south", "modest")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 384})
    void noNumberOfCallersLetsOneOwnerTakeAnothersPlace(int count) {
        var places = new OwnerPlaces(count);
        for (int caller = 0; caller < count; caller++) {
            takeAll(places, "silent", "caller " + caller);
        }

        assertThat(places.tryTake("south", "caller 0")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 384})
    void placesThatAreGivenBackCanBeTakenAgain(int count) {
        var places = new OwnerPlaces(count);
        int taken = takeAll(places, "south", "payroll");
        for (int place = 0; place < taken; place++) {
            places.giveBack("south", "payroll");
        }

        assertThat(takeAll(places, "south", "payroll")).isEqualTo(taken);
    }

    private static int takeAll(OwnerPlaces places, String owner, String caller) {
        int taken = 0;
        while (places.tryTake(owner, caller)) {
            taken++;
        }
        return taken;
    }
}
