package sqlstore

// On a server with no checksums, one flipped bit could hide a job's row, and the job would begin again. So triggers keep each
// name in a second table too. They run with their owner's rights, and follow a program's own DELETE and TRUNCATE.

// guarded is a condition: the server has checksums, or the table has twins.
const guarded = `(current_setting('data_checksums') = 'on' OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'oncesig_jobs'::regclass AND tgname = 'oncesig_hidden'))`

// swapping has a transaction refuse a hidden job. A restore must not, since it may load the twins first.
const swapping = `SET LOCAL oncesig.swapping = on;`

const addTwins = `IF NOT ` + guarded + ` THEN
		LOCK oncesig_jobs;
		DECLARE
			path text := current_setting('search_path');
		BEGIN
			PERFORM set_config('search_path', relnamespace::regnamespace || ', pg_temp', true) FROM pg_class WHERE oid = 'oncesig_jobs'::regclass;
			DROP TABLE IF EXISTS oncesig_jobs_twins;
			CREATE TABLE oncesig_jobs_twins AS SELECT job COLLATE "C" FROM oncesig_jobs;
			CREATE INDEX ON oncesig_jobs_twins (job);
			ALTER TABLE oncesig_jobs_twins REPLICA IDENTITY FULL;
			DROP FUNCTION IF EXISTS oncesig_jobs_twin CASCADE;
			CREATE FUNCTION oncesig_jobs_twin() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT SET enable_seqscan = off AS $twin$ BEGIN
				CASE TG_WHEN || ' ' || TG_OP
				WHEN 'AFTER INSERT' THEN INSERT INTO oncesig_jobs_twins VALUES (new.job);
				WHEN 'AFTER DELETE' THEN DELETE FROM oncesig_jobs_twins WHERE job = old.job COLLATE "C";
				WHEN 'AFTER TRUNCATE' THEN TRUNCATE oncesig_jobs_twins;
				ELSE IF EXISTS (SELECT FROM oncesig_jobs_twins WHERE job = new.job COLLATE "C") AND NOT EXISTS (SELECT FROM oncesig_jobs WHERE job = new.job) THEN
					RAISE 'the job''s row is damaged or lost; run REINDEX TABLE oncesig_jobs, or to have it signed again, delete it from oncesig_jobs_twins';
				END IF;
				END CASE;
				RETURN new;
			END $twin$;
			CREATE TRIGGER oncesig_twin AFTER INSERT OR DELETE ON oncesig_jobs FOR EACH ROW EXECUTE FUNCTION oncesig_jobs_twin();
			CREATE TRIGGER oncesig_twins AFTER TRUNCATE ON oncesig_jobs EXECUTE FUNCTION oncesig_jobs_twin();
			CREATE TRIGGER oncesig_hidden BEFORE INSERT ON oncesig_jobs FOR EACH ROW
				WHEN (current_setting('oncesig.swapping', true) = 'on') EXECUTE FUNCTION oncesig_jobs_twin();
			PERFORM set_config('search_path', path, true);
		END;
	END IF;`
