package syncer

import "github.com/norvane/dagkv/internal/store"

// commitQueue delays work until the commits that precede it are durable or discarded. Replica.mutex guards it.
type commitQueue struct{ tasks []commitTask }

type commitTask struct {
	committed *store.View
	run       func(durable *store.View)
}

// add calls run, at once if possible, with a durable view of replicaStore that has every block that is committed now.
func (q *commitQueue) add(replicaStore *store.Store, run func(durable *store.View)) {
	q.tasks = append(q.tasks, commitTask{replicaStore.GetLatestView(), run})
	q.run(replicaStore.View())
}

// run calls the tasks that view allows, in the order of their addition.
func (q *commitQueue) run(view *store.View) {
	for len(q.tasks) > 0 && !view.IsSweeping && (view.Generation > q.tasks[0].committed.Generation || view.Follows(q.tasks[0].committed)) {
		task := q.tasks[0]
		q.tasks[0], q.tasks = commitTask{}, q.tasks[1:]
		task.run(view)
	}
}
