# A returning edit wiped what came after it

**Found by** a model testing returning edits (leaving-wipes-roles, clearing-wipes-later).

**How it showed.** With everyone back after a restore, a member lacked a role that was given after they had left and joined again. A reaction that was
given after a clearing was gone.

**Cause.** No entry could take several roles and leave another, or clear some givers and leave others.

**Fix.** Under version 3 of the rules `assignRole` can list the roles that it `also` takes, and a clearing lists the reactions that it `spares`.

**Tests** in `rules/returning.rs`: `a_leaving_that_returns_late_takes_all_earlier_roles_and_no_later_one` and
`a_clearing_that_returns_late_leaves_the_reactions_that_came_after_it`.

**Cost.** A returning clearing reads one row for each giver. It is void if it would have to list over 1,000. A personal server of an earlier release
passes over the new fields, and shows too many roles or too few reactions until it loads those pages again.
