package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
    void oneCallerWithManyRoutesCannotKeepAnotherFromAnyOfThem(int count) {
        for (int wanted = 0; wanted <= 12; wanted++) {
            var places = new OwnerPlaces(count);
            for (int owner = 0; owner < 12; owner++) {
                takeAll(places, "bank " + owner, "greedy");
            }

            assertThat(places.tryTake("bank " + wanted, "modest")).isTrue();
        }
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
            places.giveBack(List.of("south"), "payroll");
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
