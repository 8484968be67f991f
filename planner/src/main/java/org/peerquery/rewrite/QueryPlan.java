package org.peerquery.rewrite;

import java.util.List;
import java.util.Map;

/**
 * The plan of a query, whose rows are the union of {@code joins}.
 *
 * @param goalPlans the plan of each root goal that the joins and all derivations mention
 */
public record QueryPlan(List<JoinPlan> joins, Map<RootGoal, GoalPlan> goalPlans) {}
