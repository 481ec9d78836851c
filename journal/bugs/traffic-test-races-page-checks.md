# The comparison of a real and a simulated personal server raced their page checks

- **Found by** a CI run at a machine load of about 300: "writing: 56095 and 44233", in bytes from the host. That is 21% apart, and the limit is 20%.
- **Cause.** The test's, and inferred from the code and the figures: the checks were not counted. A view checks some pages at its first checkpoint after a random 15 to 30 s.
  The test began to write 21 s after the last posts, so each server checked none, one or both of the two groups. The simulated one received 44.0, 47.8, 48.4 and 51.2 KB in four runs.
  The real one received 48.5 to 51.2 KB, so some 5 KB of its figure in the failed run are not explained.
- **Fix.** The idle phase lasts 31 s, so every view is due when the writing begins. The limit is the same.
- **Test.** `a_simulated_personal_server_has_the_traffic_of_a_real_one`. Those bytes were up to 14% apart in four runs before, and under 1% in five after, at a lower load. The failure itself did not recur.
- **Wrong guess.** That a recent change had added to the real server's traffic.
