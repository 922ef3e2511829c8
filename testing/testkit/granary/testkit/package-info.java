/** What the tests of every module share. The build compiles these sources into each module's tests. */
package granary.testkit;
